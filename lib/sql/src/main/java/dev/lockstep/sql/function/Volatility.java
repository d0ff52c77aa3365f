package dev.lockstep.sql.function;

/** PostgreSQL's volatility categories, from the strictest to the weakest. */
public enum Volatility {
  IMMUTABLE,
  STABLE,
  VOLATILE
}
