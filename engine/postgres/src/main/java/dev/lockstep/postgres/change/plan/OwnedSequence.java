package dev.lockstep.postgres.change.plan;

import static dev.lockstep.core.Sql.quoteIdentifier;
import static dev.lockstep.core.Sql.quoteLiteral;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sequence of a serial or identity column.
 *
 * @param options the sequence's parameters in the syntax of CREATE SEQUENCE
 * @param identity the value of pg_attribute.attidentity, which is empty for a serial column
 * @param grants the statements that grant its privileges on the shadow sequence of the same name
 */
public record OwnedSequence(
    long oid, String name, String column, String identity, String options, List<String> grants) {
  private static final String QUERY =
      """
      SELECT c.oid::bigint, c.relname, a.attname,
        CASE d.deptype WHEN 'i' THEN a.attidentity::text ELSE '' END AS attidentity,
        format('INCREMENT %s MINVALUE %s MAXVALUE %s START %s CACHE %s %s CYCLE', seqincrement,
               seqmin, seqmax, seqstart, seqcache, CASE WHEN NOT seqcycle THEN 'NO' END) AS options,
        {grants} AS grants
      FROM quote_ident(?::text) shadow_namespace, pg_depend d
        JOIN pg_sequence ON seqrelid = d.objid
        JOIN pg_class c ON c.oid = seqrelid
        JOIN pg_attribute a ON a.attrelid = d.refobjid AND a.attnum = d.refobjsubid
      WHERE d.classid = 'pg_class'::regclass AND d.refclassid = 'pg_class'::regclass
        AND d.refobjid = ?::regclass
      ORDER BY c.oid
      """
          .replace(
              "{grants}",
              Privileges.buildDefaultRevokeArray(
                      "c.relowner", "'S'", "format('%s.%I', shadow_namespace, c.relname)")
                  + " || "
                  + Privileges.buildGrantArray(
                      "c.relacl",
                      "c.relowner",
                      "format('ON SEQUENCE %s.%I', shadow_namespace, c.relname)"));

  /** Reads the sequences of {@code table}, the live or the shadow parent of {@code layout}. */
  public static List<OwnedSequence> readSequences(
      Connection connection, TableLayout layout, String table) throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new OwnedSequence(
                row.getLong("oid"),
                row.getString("relname"),
                row.getString("attname"),
                row.getString("attidentity"),
                row.getString("options"),
                VerbatimSql.getStrings(row, "grants")),
        layout.shadowNamespace(),
        table);
  }

  public boolean isIdentity() {
    return !identity.isEmpty();
  }

  /**
   * Returns the statements that create this sequence's counterpart on the shadow table. For a
   * serial column that is a placeholder: it reserves the name and follows the column through the
   * DDL, while the default keeps using the live sequence.
   */
  List<String> buildCreateStatements(TableLayout layout) {
    String sequence = layout.qualifyShadow(name);
    if (!isIdentity()) {
      return List.of(
          "CREATE SEQUENCE " + sequence,
          "DO "
              + quoteLiteral(
                  "BEGIN EXECUTE %s || (SELECT relowner::regrole FROM pg_class WHERE oid = %d); END"
                      .formatted(quoteLiteral("ALTER SEQUENCE " + sequence + " OWNER TO "), oid)),
          "ALTER SEQUENCE %s OWNED BY %s.%s"
              .formatted(sequence, layout.getShadowTable(), quoteIdentifier(column)));
    }
    String addIdentity =
        "ALTER TABLE %s ALTER %s ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)"
            .formatted(
                layout.getShadowTable(),
                quoteIdentifier(column),
                identity.equals("a") ? "ALWAYS" : "BY DEFAULT",
                sequence,
                options);
    return Stream.concat(Stream.of(addIdentity), grants.stream()).toList();
  }
}
