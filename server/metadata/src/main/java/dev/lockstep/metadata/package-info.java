/** Replicated metadata node. */
@NullMarked
package dev.lockstep.metadata;

import org.jspecify.annotations.NullMarked;
