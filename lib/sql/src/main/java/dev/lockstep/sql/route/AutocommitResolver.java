package dev.lockstep.sql.route;

import dev.lockstep.sql.Parameter;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a statement unchanged if it is its transaction's only one and runs on one shard, whose
 * clock is then the only one. Otherwise it uses a {@link ClockResolver}, which it plans on demand.
 */
final class AutocommitResolver implements RouteResolver {
  private final RouteResolver plainResolver;
  private final Supplier<Optional<RouteResolver>> clockPlanner;
  private volatile @Nullable RouteResolver clockResolver;

  AutocommitResolver(RouteResolver plainResolver, Supplier<Optional<RouteResolver>> clockPlanner) {
    this.plainResolver = plainResolver;
    this.clockPlanner = clockPlanner;
  }

  @Override
  public Route resolveRoute(List<Parameter> parameters, RoutingContext context) {
    if (context.isSingleStatement() && !plainResolver.maySplitComputedKeys()) {
      Route route = plainResolver.resolveRoute(parameters, context);
      if (route instanceof Route.SingleShard || getClockResolver().equals(plainResolver)) {
        return route;
      }
    }
    return getClockResolver().resolveRoute(parameters, context);
  }

  private RouteResolver getClockResolver() {
    RouteResolver resolver = clockResolver;
    if (resolver == null) {
      resolver = clockPlanner.get().orElse(plainResolver);
      clockResolver = resolver;
    }
    return resolver;
  }
}
