package dev.lockstep.sql;

import dev.lockstep.core.model.PartitionMethod;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The classification of one statement by {@link Analyzer}. It is immutable and independent of the
 * catalog and the session, so it can be cached by statement text.
 */
public sealed interface Statement {
  /** Returns the analyzed text. The offsets of each {@link QualifiedName} refer to it. */
  String sql();

  /** Text without tokens. */
  record Empty(String sql) implements Statement {}

  /**
   * SELECT, VALUES, TABLE, INSERT, UPDATE, DELETE or MERGE, with an optional WITH or EXPLAIN
   * prefix. {@code Router.planQuery} resolves it against the catalog.
   */
  record Query(String sql, TokenRange tokens) implements Statement {}

  /** {@code COPY table FROM STDIN}. An empty {@code columns} list means all columns. */
  record CopyFrom(String sql, QualifiedName table, List<String> columns, CopyOptions options)
      implements Statement {}

  /**
   * {@code COPY ... TO STDOUT}.
   *
   * @param table null for the {@code COPY (query)} form
   * @param query the source of the rows; for the table form, the equivalent SELECT
   */
  record CopyTo(String sql, @Nullable QualifiedName table, Query query, CopyOptions options)
      implements Statement {}

  /**
   * The options of a COPY statement.
   *
   * @param text the source text after STDIN or STDOUT, including a WHERE clause
   * @param values arguments by lower-case option name; the legacy syntax is normalized ({@code CSV}
   *     becomes {@code format=csv}), and an option without an argument has the value {@code true}
   */
  record CopyOptions(String text, Map<String, String> values) {
    /** Returns {@code text}, {@code csv} or {@code binary}. */
    public String getFormat() {
      return values.getOrDefault("format", "text");
    }
  }

  /** BEGIN or START TRANSACTION. {@code modes} is the source text of the modes, or empty. */
  record Begin(String sql, String modes) implements Statement {}

  /** COMMIT or END. */
  record Commit(String sql, boolean chain) implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback(String sql, boolean chain) implements Statement {}

  /** SAVEPOINT. */
  record Savepoint(String sql, String name) implements Statement {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String sql, String name) implements Statement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String sql, String name) implements Statement {}

  /** SET TRANSACTION or SET CONSTRAINTS: applies to every shard session of the transaction. */
  record SetTransaction(String sql) implements Statement {}

  /**
   * SET, including the forms TIME ZONE, NAMES, SCHEMA and SESSION CHARACTERISTICS.
   *
   * @param assignments one element, except for SESSION CHARACTERISTICS
   */
  record SetSetting(String sql, boolean local, List<Assignment> assignments) implements Statement {}

  /**
   * One setting and its new value.
   *
   * @param name in lower case
   * @param value in the form that {@code set_config} accepts; null for DEFAULT
   */
  record Assignment(String name, @Nullable String value) {}

  /** RESET. {@code name} is in lower case, and null for ALL. */
  record ResetSetting(String sql, @Nullable String name) implements Statement {}

  /** SHOW. {@code name} is in lower case, and null for ALL. */
  record ShowSetting(String sql, @Nullable String name) implements Statement {}

  /** DISCARD. {@code target} is {@code all}, {@code plans}, {@code sequences} or {@code temp}. */
  record Discard(String sql, String target) implements Statement {}

  /** DECLARE of a forward-only cursor. */
  record DeclareCursor(String sql, String name, boolean hold, String query) implements Statement {}

  /** FETCH or MOVE forward. {@code rowCount} is positive, and {@link Long#MAX_VALUE} for ALL. */
  record FetchCursor(String sql, String name, long rowCount, boolean move) implements Statement {}

  /** CLOSE. {@code name} is null for ALL. */
  record CloseCursor(String sql, @Nullable String name) implements Statement {}

  /** DEALLOCATE. {@code name} is null for ALL. */
  record Deallocate(String sql, @Nullable String name) implements Statement {}

  /** {@code PARTITION BY method (column)}. */
  record KeyClause(PartitionMethod method, String column) {}

  /** {@code CREATE TABLE ... PARTITION BY ...}. */
  record CreatePartitionedTable(String sql, QualifiedName table, boolean ifNotExists)
      implements Statement {}

  /**
   * {@code CREATE TABLE partition PARTITION OF parent FOR VALUES ...}.
   *
   * @param key null unless the partition is itself partitioned
   */
  record CreatePartition(
      String sql,
      QualifiedName partition,
      boolean ifNotExists,
      QualifiedName parent,
      BoundClause bound,
      @Nullable KeyClause key)
      implements Statement {}

  /** ALTER TABLE. {@code actions} has the tokens of each comma-separated action. */
  record AlterTable(
      String sql, QualifiedName table, boolean ifExists, boolean only, List<TokenRange> actions)
      implements Statement {}

  /** CREATE INDEX. {@code indexName} is null if PostgreSQL is to generate it. */
  record CreateIndex(
      String sql,
      @Nullable String indexName,
      QualifiedName table,
      boolean unique,
      boolean concurrently,
      boolean ifNotExists,
      boolean only)
      implements Statement {}

  /** ALTER INDEX. */
  record AlterIndex(String sql, QualifiedName index, boolean ifExists, TokenRange action)
      implements Statement {}

  /**
   * COMMENT on the index {@code relation}, or on that table or one of its columns or constraints.
   */
  record Comment(String sql, QualifiedName relation, boolean onIndex) implements Statement {}

  /** CREATE TRIGGER ... FOR EACH ROW, or DROP TRIGGER, whose {@code executeClause} is empty. */
  record TriggerDdl(String sql, String triggerName, QualifiedName table, String executeClause)
      implements Statement {
    public boolean drops() {
      return executeClause.isEmpty();
    }
  }

  /** DROP INDEX. */
  record DropIndex(
      String sql,
      List<QualifiedName> indexes,
      boolean concurrently,
      boolean ifExists,
      boolean cascade)
      implements Statement {}

  /** DROP TABLE. Each name may be a managed table, a partition or an unpartitioned table. */
  record DropTable(String sql, List<QualifiedName> tables, boolean ifExists, boolean cascade)
      implements Statement {}

  /** TRUNCATE. Each name may be a managed table, a partition or an unpartitioned table. */
  record Truncate(
      String sql,
      List<QualifiedName> tables,
      boolean only,
      boolean restartIdentity,
      boolean cascade)
      implements Statement {}

  /**
   * Any other statement, such as an unpartitioned CREATE TABLE. It runs on shard 0 if {@code
   * Router.checkUnmanaged} accepts it.
   */
  record Utility(String sql, TokenRange tokens) implements Statement {}
}
