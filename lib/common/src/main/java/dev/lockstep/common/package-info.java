/** JSON, durable files, tasks and the cluster configuration. */
@NullMarked
package dev.lockstep.common;

import org.jspecify.annotations.NullMarked;
