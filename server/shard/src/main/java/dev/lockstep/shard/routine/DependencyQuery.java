package dev.lockstep.shard.routine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.shard.backend.BackendConnection;
import dev.lockstep.sql.Parameter;
import dev.lockstep.sql.query.ReferencedNames;
import dev.lockstep.sql.query.RoutineGraph;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the {@link RoutineGraph} of an adopted server, and the version of its catalog. */
final class DependencyQuery {
  /**
   * Must cover every catalog that the graph reads. DDL deletes a row or writes one with a new xmin.
   * pg_depend represents the types in pg_attribute, and pg_class represents pg_index.
   */
  private static final String SIGNATURE_QUERY =
      """
      SELECT hash_array_extended(ARRAY(
        SELECT xmin FROM pg_inherits
        UNION ALL SELECT xmin FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid >= 16384
        UNION ALL SELECT xmin FROM pg_amproc WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_attrdef WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_class WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_constraint WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_language WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_namespace WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_policy WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_rewrite WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_trigger WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384
      ), 0)
      """;

  private DependencyQuery() {}

  /** Returns a hash that changes with all DDL which can affect {@link #readGraph}. */
  static String readSignature(BackendConnection connection) throws IOException {
    return requireNonNull(queryValues(connection, SIGNATURE_QUERY, List.of()).getFirst());
  }

  /**
   * Changes the settings of {@code connection}.
   *
   * @param shardedTables quoted, qualified names
   */
  static RoutineGraph readGraph(
      BackendConnection connection, ReferencedNames names, List<String> shardedTables)
      throws IOException {
    return RoutineGraph.readGraph(
        names, shardedTables, false, (sql, values) -> queryValues(connection, sql, values));
  }

  private static List<@Nullable String> queryValues(
      BackendConnection connection, String sql, List<String> parameters) throws IOException {
    connection.applySettings(RoutineGraph.SETTINGS, List.of());
    connection.sendBind(
        new StatementTemplate(sql, List.of(), Versions.NONE, Access.READ, true),
        0,
        "",
        BoundStatement.encodeBindings(
            parameters.stream().map(Parameter::ofText).toList(), Formats.TEXT));
    connection.sendExecute("", 0);
    connection.sendSync();
    List<@Nullable String> values = new ArrayList<>();
    connection.readResponse(row -> values.add(DataRows.decodeText(row, 0)));
    return values;
  }
}
