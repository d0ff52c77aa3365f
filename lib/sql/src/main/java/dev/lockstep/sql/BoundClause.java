package dev.lockstep.sql;

import dev.lockstep.core.model.DiscreteBound;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The FOR VALUES clause of CREATE TABLE ... PARTITION OF, before its expressions are evaluated. */
public sealed interface BoundClause {
  /**
   * {@code FROM (...) TO (...)}.
   *
   * @param lowerBound SQL expression; null for MINVALUE
   * @param upperBound SQL expression; null for MAXVALUE
   */
  record Range(@Nullable String lowerBound, @Nullable String upperBound) implements BoundClause {}

  /** {@code WITH (MODULUS ..., REMAINDER ...)}. */
  record Hash(DiscreteBound.Hash bound) implements BoundClause {}

  /** {@code IN (expressions)}. */
  record Values(List<String> expressions) implements BoundClause {}
}
