/** Cluster initialization and the local process launcher. */
@NullMarked
package dev.lockstep.cluster;

import org.jspecify.annotations.NullMarked;
