/** PostgreSQL process control, shard state and change strategies. */
@NullMarked
package dev.lockstep.postgres;

import org.jspecify.annotations.NullMarked;
