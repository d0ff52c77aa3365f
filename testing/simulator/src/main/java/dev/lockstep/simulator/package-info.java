/** Deterministic simulator of the protocol state machines. */
@NullMarked
package dev.lockstep.simulator;

import org.jspecify.annotations.NullMarked;
