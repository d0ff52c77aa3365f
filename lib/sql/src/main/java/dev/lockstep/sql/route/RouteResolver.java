package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import java.util.List;

/** The part of routing that is repeated for each execution. Implementations are thread-safe. */
interface RouteResolver {
  Route resolveRoute(List<Parameter> parameters, RoutingContext context);

  /** Returns whether resolving a route to several shards can have a side effect, as nextval has. */
  default boolean maySplitComputedKeys() {
    return false;
  }
}
