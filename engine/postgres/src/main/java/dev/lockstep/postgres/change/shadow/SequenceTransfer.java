package dev.lockstep.postgres.change.shadow;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.ShardEnvironment;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.plan.OwnedSequence;
import dev.lockstep.postgres.change.plan.Privileges;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries the sequences of serial and identity columns across the swap. */
public final class SequenceTransfer {
  private final TableLayout layout;
  private final Set<Long> counterpartOids;

  private SequenceTransfer(TableLayout layout, Set<Long> counterpartOids) {
    this.layout = layout;
    this.counterpartOids = counterpartOids;
  }

  /** Identifies the shadow's counterparts of {@code liveSequences}. Call it before the DDL runs. */
  static SequenceTransfer matchSequences(
      Connection connection, TableLayout layout, List<OwnedSequence> liveSequences)
      throws SQLException {
    return new SequenceTransfer(
        layout,
        liveSequences.isEmpty()
            ? Set.of()
            : OwnedSequence.readSequences(connection, layout, layout.getShadowTable()).stream()
                .map(OwnedSequence::oid)
                .collect(Collectors.toSet()));
  }

  /**
   * Restricts the sequences that the DDL created to this shard, and returns the statements with
   * which the swap carries those that the DDL kept.
   */
  List<String> planTransfer(Connection connection, ShardEnvironment environment)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    for (OwnedSequence sequence :
        OwnedSequence.readSequences(connection, layout, layout.getShadowTable())) {
      String live = layout.qualifyLive(sequence.name());
      String shadow = layout.qualifyShadow(sequence.name());
      if (!counterpartOids.contains(sequence.oid())) {
        environment.restrictSequence(connection, shadow);
        Privileges.grantSequenceDefaults(connection, layout, shadow);
      } else if (sequence.isIdentity()) {
        // Like PostgreSQL, refuse a new column type that the sequence has already exceeded.
        Jdbc.execute(
            connection,
            "SELECT setval(%s, last_value) FROM %s".formatted(quoteLiteral(shadow), live));
        statements.addAll(buildIdentityTransfer(live, shadow));
      } else {
        statements.add("DROP SEQUENCE " + shadow);
        statements.addAll(buildSerialTransfer(layout, sequence.name(), sequence.column()));
      }
    }
    return statements;
  }

  /**
   * ALTER SEQUENCE blocks nextval and makes setval transactional. The {@code live} sequence is left
   * exhausted, so a nextval call that waited for the swap fails instead of repeating a value.
   */
  public static List<String> buildIdentityTransfer(String live, String shadow) {
    return List.of(
        "ALTER SEQUENCE " + live + " NO CYCLE",
        buildPositionTransfer(live, shadow),
        "SELECT setval(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)"
            + " FROM pg_sequence WHERE seqrelid = "
            + quoteLiteral(live)
            + "::regclass");
  }

  /** Returns the statements that give the live sequence {@code name} to the shadow's column. */
  public static List<String> buildSerialTransfer(TableLayout layout, String name, String column) {
    String live = layout.qualifyLive(name);
    String shadow = layout.qualifyShadow(name);
    return List.of(
        "ALTER SEQUENCE " + live + " OWNED BY NONE",
        "ALTER SEQUENCE " + live + " SET SCHEMA " + quoteIdentifier(layout.shadowNamespace()),
        "ALTER SEQUENCE "
            + shadow
            + " OWNED BY "
            + layout.getShadowTable()
            + "."
            + quoteIdentifier(column));
  }

  /** The swap must not fail, so a position outside the new type's range exhausts the sequence. */
  private static String buildPositionTransfer(String live, String shadow) {
    return """
    SELECT setval(seqrelid, greatest(seqmin, least(last_value, seqmax)),
                  is_called OR last_value NOT BETWEEN seqmin AND seqmax)
    FROM %s live, pg_sequence WHERE seqrelid = %s::regclass
    """
        .formatted(live, quoteLiteral(shadow));
  }
}
