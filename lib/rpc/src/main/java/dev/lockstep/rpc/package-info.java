/** Authenticated calls between nodes. */
@NullMarked
package dev.lockstep.rpc;

import org.jspecify.annotations.NullMarked;
