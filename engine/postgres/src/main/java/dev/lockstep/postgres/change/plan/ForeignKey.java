package dev.lockstep.postgres.change.plan;

import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.VerbatimSql;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * A foreign key from or to an adopted table, with the statements that move it to the new table. No
 * row is read while clients wait. Before version 18 a partitioned table cannot have a NOT VALID
 * foreign key, so its partitions receive theirs first. If the change drops a referencing column,
 * the key is only dropped.
 *
 * @param description the result of pg_describe_object
 * @param outgoing whether the referenced table is another table
 * @param lockScript displaces autovacuum from both tables, which a short lock timeout cannot;
 *     blocks no client
 * @param dropStatement runs before the tables are exchanged
 * @param reserveStatements create placeholder constraints, so that PostgreSQL generates none of
 *     this key's names for another key
 * @param addStatements enforce the key for new writes, after the tables are exchanged
 * @param validateStatements check the existing rows; idempotent, and block no client
 * @param attachStatements define the key on partitioned tables, from the validated constraints
 * @param constraintRows for each constraint of the key, deepest first, the SQL literals of its
 *     table, name, validity, definition, comment and referenced table
 */
public record ForeignKey(
    String description,
    boolean outgoing,
    String lockScript,
    String dropStatement,
    List<String> reserveStatements,
    List<String> addStatements,
    List<String> validateStatements,
    List<String> attachStatements,
    List<String> constraintRows) {
  /** Why a client's DDL cannot add a foreign key. */
  public static final String REFUSAL_MESSAGE =
      "foreign keys are not supported: they cannot be enforced across shards. Use an enum, a domain"
          + " or a CHECK constraint; for an adopted table, add the key directly on every server";

  /** PostgreSQL itself derives the constraints that refer to partitions of the referenced table. */
  private static final String QUERY =
      """
      WITH RECURSIVE mapping AS ({mapping}),
      member AS MATERIALIZED (SELECT relid::oid FROM pg_partition_tree(?::regclass)),
      dropped AS (
        SELECT attrelid, attnum FROM mapping JOIN pg_attribute ON attname = source_name
        WHERE is_dropped AND attrelid IN (TABLE member)),
      tree(root_oid, oid, depth) AS (
        SELECT oid, oid, 0 FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
          AND (conrelid IN (TABLE member) OR confrelid IN (TABLE member))
        UNION ALL SELECT root_oid, c.oid, depth + 1 FROM tree JOIN pg_constraint c ON conparentid = tree.oid),
      part AS (
        SELECT root_oid, depth, c.oid, relkind, relowner, conrelid::regclass, conname, confrelid, convalidated,
          format('ALTER TABLE %s ADD CONSTRAINT %I %s%s%s', conrelid::regclass, conname, pg_get_constraintdef(c.oid),
            CASE WHEN relkind = 'r' AND convalidated THEN ' NOT VALID' END,
            format('; COMMENT ON CONSTRAINT %I ON %s IS ', conname, conrelid::regclass)
              || quote_literal(obj_description(c.oid, 'pg_constraint'))) AS addition
        FROM tree JOIN pg_constraint c USING (oid) JOIN pg_class t ON t.oid = conrelid
        WHERE NOT EXISTS (SELECT FROM dropped WHERE attrelid = conrelid AND attnum = ANY (conkey)))
      SELECT
        pg_describe_object(root.tableoid, root.oid, 0) AS description, confrelid NOT IN (TABLE member) AS outgoing,
        (SELECT concat(string_agg(format('; LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', relid::regclass), ''))
         FROM unnest(ARRAY[conrelid, confrelid]) relid
         WHERE has_table_privilege(relid, 'UPDATE, DELETE, TRUNCATE')) AS locks,
        format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) AS removal, script.*
      FROM tree JOIN pg_constraint root USING (oid), LATERAL (
        WITH own AS (SELECT * FROM part WHERE root_oid = root.oid AND confrelid = root.confrelid)
        SELECT
          ARRAY(SELECT format('ALTER TABLE %s ADD CONSTRAINT %I CHECK (true) NO INHERIT NOT VALID', conrelid, conname)
            FROM own WHERE relkind = 'r') AS reservations,
          ARRAY(SELECT format('ALTER TABLE %s DROP CONSTRAINT %I; %s', conrelid, conname, addition)
            FROM own WHERE relkind = 'r' ORDER BY oid) AS additions,
          ARRAY(SELECT format('ALTER TABLE IF EXISTS %s VALIDATE CONSTRAINT %I', conrelid, conname)
            FROM own WHERE relkind = 'r' AND convalidated ORDER BY oid) AS validations,
          ARRAY(SELECT addition FROM own WHERE relkind = 'p' ORDER BY depth DESC) AS attachments,
          ARRAY(SELECT format('%L, %L, %L, %L, %L, %L', conrelid, conname, convalidated, pg_get_constraintdef(oid),
            obj_description(oid, 'pg_constraint'), confrelid::regclass) FROM own ORDER BY depth DESC, oid) AS constraints) script
      WHERE depth = 0 AND has_any_column_privilege(confrelid, 'REFERENCES')
        AND NOT EXISTS (SELECT FROM part WHERE root_oid = root.oid AND NOT pg_has_role(relowner, 'USAGE'))
        AND NOT EXISTS (SELECT FROM pg_class WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
          AND oid = ANY (ARRAY(SELECT conrelid::oid FROM part WHERE root_oid = root.oid) || confrelid))
        AND NOT EXISTS (SELECT FROM dropped WHERE attrelid = confrelid AND attnum = ANY (confkey))
      ORDER BY root.oid
      """
          .replace("{mapping}", ColumnMapping.QUERY);

  /** Reads the foreign keys that the agent's role can move, if {@code layout} is adopted. */
  public static List<ForeignKey> readKeys(Connection connection, TableLayout layout)
      throws SQLException {
    return layout.sharesNamespace()
        ? Jdbc.queryList(
            connection,
            QUERY,
            row ->
                new ForeignKey(
                    row.getString("description"),
                    row.getBoolean("outgoing"),
                    WriterLocks.SET_LONG_LOCK_TIMEOUT + row.getString("locks"),
                    row.getString("removal"),
                    VerbatimSql.getStrings(row, "reservations"),
                    VerbatimSql.getStrings(row, "additions"),
                    VerbatimSql.getStrings(row, "validations"),
                    VerbatimSql.getStrings(row, "attachments"),
                    VerbatimSql.getStrings(row, "constraints")),
            layout.getLiveTable(),
            layout.getShadowTable(),
            layout.getLiveTable())
        : List.of();
  }
}
