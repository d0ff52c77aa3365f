/** PostgreSQL protocol codec and the gateway-to-agent link. */
@NullMarked
package dev.lockstep.wire;

import org.jspecify.annotations.NullMarked;
