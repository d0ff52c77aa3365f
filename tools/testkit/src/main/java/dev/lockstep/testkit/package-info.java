/** Test clusters, fault injection and the history checker. */
@NullMarked
package dev.lockstep.testkit;

import org.jspecify.annotations.NullMarked;
