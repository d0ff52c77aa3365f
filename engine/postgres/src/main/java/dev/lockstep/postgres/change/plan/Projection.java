package dev.lockstep.postgres.change.plan;

import java.util.List;

/**
 * A query that computes some columns of the new schema from rows of the old one.
 *
 * @param query reads the old rows from a relation named {@value #SOURCE}
 */
public record Projection(List<String> columns, String query) {
  public static final String SOURCE = "lockstep_source";

  /** Returns the query for the rows of {@code sourceQuery}. */
  public String applyTo(String sourceQuery) {
    return "WITH " + SOURCE + " AS NOT MATERIALIZED (" + sourceQuery + ") " + query;
  }
}
