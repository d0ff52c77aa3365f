/** Records and protocol state machines, with no I/O, clock or threads. */
@NullMarked
package dev.lockstep.core;

import org.jspecify.annotations.NullMarked;
