/** Web dashboard. */
@NullMarked
package dev.lockstep.dashboard;

import org.jspecify.annotations.NullMarked;
