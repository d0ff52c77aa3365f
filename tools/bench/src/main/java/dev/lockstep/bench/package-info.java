/** Load generator and benchmarks. */
@NullMarked
package dev.lockstep.bench;

import org.jspecify.annotations.NullMarked;
