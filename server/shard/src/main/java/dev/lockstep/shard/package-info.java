/** Shard agent. */
@NullMarked
package dev.lockstep.shard;

import org.jspecify.annotations.NullMarked;
