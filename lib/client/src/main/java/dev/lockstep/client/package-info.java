/** Clients of the metadata group and the shard agents. */
@NullMarked
package dev.lockstep.client;

import org.jspecify.annotations.NullMarked;
