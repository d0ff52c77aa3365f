package dev.lockstep.shard.data;

import dev.lockstep.client.SequenceMethods.AdvanceRequest;
import dev.lockstep.client.SequenceMethods.AdvanceResult;
import dev.lockstep.client.SequenceMethods.ResidueClass;
import dev.lockstep.client.SequenceMethods.SequenceName;
import dev.lockstep.client.ShardMethods;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.resources.ShardResources;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Serves the {@link dev.lockstep.client.SequenceMethods} of one primary. */
record SequenceHandler(ShardResources resources, ServingAuthority authority) {
  /** Clients see the sequence in schema public, unless an unpartitioned relation has its name. */
  private static final String FIND_QUERY =
      """
      SELECT format('%I.%I', nspname, relname), seqstart
      FROM pg_class c JOIN pg_sequence ON seqrelid = c.oid JOIN pg_namespace n ON n.oid = relnamespace
      JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = c.oid AND refclassid = classid
      WHERE relname = ? AND refobjid IN (SELECT to_regclass(name) FROM unnest(?::text[]) name)
        AND ? IN (nspname, CASE WHEN to_regclass(format('public.%I', relname)) IS NULL THEN 'public' END)
      """;

  private record Sequence(String qualifiedName, long startValue) {}

  boolean hasSequence(SequenceName name) throws SQLException {
    try (Connection connection = resources.getAgentLogin().openConnection()) {
      return findSequence(connection, name).isPresent();
    }
  }

  ResidueClass readResidueClass(SequenceName name) throws SQLException {
    try (Connection connection = resources.getAgentLogin().openConnection()) {
      return Jdbc.queryOne(
          connection,
          "SELECT seqincrement, last_value FROM %s state JOIN pg_sequence ON seqrelid = state.tableoid"
              .formatted(getSequence(connection, name).qualifiedName()),
          row ->
              new ResidueClass(
                  row.getLong(1), Math.abs(Math.floorMod(row.getLong(2), row.getLong(1)))));
    }
  }

  AdvanceResult advanceSequence(AdvanceRequest request) throws SQLException {
    try (Connection connection = resources.getAgentLogin().openConnection()) {
      Sequence sequence = getSequence(connection, request.sequence());
      Jdbc.runInTransaction(connection, transaction -> setPosition(transaction, sequence, request));
    } catch (SQLException error) {
      String sqlState = String.valueOf(error.getSQLState());
      if (sqlState.startsWith("22")
          || sqlState.startsWith("42")
          || sqlState.equals(SqlState.LOCK_NOT_AVAILABLE)) {
        return new AdvanceResult(
            new ShardMethods.Refusal(sqlState, String.valueOf(error.getMessage())));
      }
      throw error;
    }
    // The commit may have ended its wait for a standby early.
    resources.getAdmission().recordUnreplicatedCommit();
    resources.getAdmission().checkServing();
    return new AdvanceResult(null);
  }

  private Sequence getSequence(Connection connection, SequenceName name) throws SQLException {
    return findSequence(connection, name)
        .orElseThrow(
            () ->
                new SQLException(
                    "sequence \"" + name.name() + "\" does not exist", SqlState.UNDEFINED_TABLE));
  }

  private Optional<Sequence> findSequence(Connection connection, SequenceName name)
      throws SQLException {

    return Jdbc.queryList(
            connection,
            FIND_QUERY,
            row -> new Sequence(row.getString(1), row.getLong(2)),
            name.name(),
            authority.getTableNames().toArray(String[]::new),
            name.schema())
        .stream()
        .findFirst();
  }

  /**
   * Moves to this shard's last value that the request consumes. The steps count from last_value,
   * because RESTART on an adopted server leaves the start value unchanged. ALTER SEQUENCE blocks
   * nextval and a swap meanwhile.
   */
  private static void setPosition(Connection connection, Sequence sequence, AdvanceRequest request)
      throws SQLException {
    VerbatimSql.executeAll(
        connection,
        List.of(
            "SET LOCAL lock_timeout = '500ms'",
            "ALTER SEQUENCE " + sequence.qualifiedName() + " START WITH " + sequence.startValue(),
            """
            SELECT setval(seqrelid, position::bigint)
            FROM %s state JOIN pg_sequence ON seqrelid = state.tableoid,
              LATERAL (SELECT (%d)::numeric - %d * sign(seqincrement::numeric) - last_value) consumed(distance),
              LATERAL (SELECT last_value + div(distance, seqincrement) * seqincrement) target(position)
            WHERE distance * seqincrement >= 0
            """
                .formatted(sequence.qualifiedName(), request.value(), request.called() ? 0 : 1)));
  }
}
