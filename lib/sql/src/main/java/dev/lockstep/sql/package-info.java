/** SQL lexer, statement analysis and routing. */
@NullMarked
package dev.lockstep.sql;

import org.jspecify.annotations.NullMarked;
