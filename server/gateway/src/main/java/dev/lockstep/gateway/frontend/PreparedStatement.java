package dev.lockstep.gateway.frontend;

import dev.lockstep.core.SqlState;
import dev.lockstep.gateway.execution.Execution;
import dev.lockstep.gateway.routing.AnalyzedStatement;
import dev.lockstep.wire.Field;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.TypeTranslator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that a client has parsed, and what the client has been told about it. */
final class PreparedStatement {
  final AnalyzedStatement statement;
  final boolean named;
  final long reservedBytes;

  /** The statement's name and each of its portals keep its memory reserved. */
  int referenceCount = 1;

  private List<Integer> parameterTypes;
  private @Nullable Message rowDescription;
  private long describedCatalogVersion = Execution.NOT_DESCRIBED;

  PreparedStatement(
      AnalyzedStatement statement, List<Integer> declaredTypes, boolean named, long reservedBytes) {
    this.statement = statement;
    this.named = named;
    this.reservedBytes = reservedBytes;
    this.parameterTypes = new ArrayList<>(declaredTypes);
    while (parameterTypes.size() < statement.getParameterCount()) {
      parameterTypes.add(0);
    }
  }

  List<Integer> getParameterTypes() {
    return parameterTypes;
  }

  /** Fixes the types that the client has been told, by which it encodes binary values. */
  void fixParameterTypes(List<Integer> describedTypes) {
    parameterTypes = describedTypes;
  }

  long getDescribedCatalogVersion() {
    return describedCatalogVersion;
  }

  void recordDescription(@Nullable Message description, long catalogVersion) {
    rowDescription = description;
    describedCatalogVersion = description == null ? Execution.NOT_DESCRIBED : catalogVersion;
  }

  /**
   * Refuses rows that the client would decode by an outdated description. The error is
   * PostgreSQL's, including the routine name by which drivers know to prepare the statement again.
   */
  void checkDescription(@Nullable Message description) {
    if (rowDescription != null
        && description != null
        && !Arrays.equals(rowDescription.body(), description.body())
        && !getColumns(rowDescription).equals(getColumns(description))) {
      throw createResultTypeError();
    }
  }

  /**
   * Like {@link #checkDescription} for a write that has committed, which a driver would repeat
   * after that error. The OID of a user-defined type can differ because shard 0 is unavailable.
   */
  void checkCommittedDescription(@Nullable Message description) {
    if (rowDescription != null
        && description != null
        && !Arrays.equals(rowDescription.body(), description.body())
        && !getBuiltInColumns(rowDescription).equals(getBuiltInColumns(description))) {
      // No catalog has this version, so the next execution is not batched.
      describedCatalogVersion = Long.MAX_VALUE;
      throw new PostgresException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              "the statement has committed, but its result type differs from its description")
          .withField(PostgresException.HINT_FIELD, "Prepare the statement again.");
    }
  }

  private static List<Map.Entry<String, Integer>> getBuiltInColumns(Message description) {
    return getColumns(description).stream()
        .map(
            column ->
                TypeTranslator.isUserDefined(column.getValue())
                    ? Map.entry(column.getKey(), 0)
                    : column)
        .toList();
  }

  /**
   * Result formats that no longer match the column count also stem from an outdated description.
   */
  PostgresException translateError(PostgresException error) {
    return rowDescription != null
            && error.getSqlState().equals(SqlState.PROTOCOL_VIOLATION)
            && String.valueOf(error.getMessage()).contains("result formats")
        ? createResultTypeError()
        : error;
  }

  private static PostgresException createResultTypeError() {
    return new PostgresException(
            SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
        .withField(PostgresException.ROUTINE_FIELD, "RevalidateCachedQuery");
  }

  private static List<Map.Entry<String, Integer>> getColumns(Message description) {
    return Field.decodeRowDescription(description).stream()
        .map(field -> Map.entry(field.name(), field.typeOid()))
        .toList();
  }
}
