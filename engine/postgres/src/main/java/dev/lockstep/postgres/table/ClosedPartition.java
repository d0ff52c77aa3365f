package dev.lockstep.postgres.table;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.Sql;
import dev.lockstep.core.SqlState;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.WriterLocks;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * A partition whose triggers refuse every write, so that an export has all its rows. They are named
 * like those of a change with version 0, so changes ignore them and a copy does not get them.
 */
public record ClosedPartition(long tableId, String namespace, String name, long expiryId) {
  /** Matches the names of the triggers, with the table id and the expiry id as groups. */
  static final String NAME_PATTERN = "^lockstep_t([0-9]+)_w0_closed_([0-9]+)_";

  private static final String FUNCTION = "lockstep.refuse_closed_write_v1";

  /** A table that a swap has retired must accept the writes that a change replays. */
  private static final String CREATE_FUNCTION =
      """
      CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
      BEGIN
        IF TG_TABLE_SCHEMA = TG_ARGV[0] THEN
          RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('cannot write to partition "%%s": it has expired, and is being archived', TG_TABLE_NAME);
        END IF;
        RETURN NULL;
      END $$
      """
          .formatted(FUNCTION);

  private static final String SET_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '200ms'";

  /** Returns every relation that has such triggers, enabled or not. */
  public static List<ClosedPartition> listAll(Connection connection) throws SQLException {
    return Jdbc.queryList(
        connection,
        """
        SELECT DISTINCT ids[1]::bigint, nspname, relname, ids[2]::bigint
        FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace n ON n.oid = relnamespace,
          regexp_match(tgname, ?) ids
        WHERE ids IS NOT NULL
        """,
        row ->
            new ClosedPartition(row.getLong(1), row.getString(2), row.getString(3), row.getLong(4)),
        NAME_PATTERN);
  }

  public String getRelation() {
    return Sql.qualifyName(namespace, name);
  }

  /** Returns whether a swap has replaced it. */
  public boolean isRetired() {
    return namespace.startsWith(Namespaces.getLive(tableId) + "_");
  }

  /**
   * Returns a value that stays the same for as long as the partition is closed without interruption
   * and keeps its file, or nothing if it is open.
   */
  public Optional<String> readSignature(Connection connection) throws SQLException {
    return Jdbc.queryOptional(
        connection,
        """
        SELECT concat_ws(' ', c.oid, relfilenode, string_agg(t.xmin::text, ' ' ORDER BY tgname))
        FROM pg_class c JOIN pg_trigger t ON tgrelid = c.oid
        WHERE c.oid = to_regclass(?) AND starts_with(tgname, ?) AND tgenabled = 'A'
        GROUP BY c.oid, relfilenode HAVING count(*) = 2
        """,
        row -> row.getString(1),
        getRelation(),
        getTriggerPrefix());
  }

  /**
   * Commits the triggers unless they exist. Their lock ends all earlier write transactions.
   *
   * @throws SQLException with state 55P03 if one of those is long
   */
  public void refuseWrites(Connection connection) throws SQLException {
    if (readSignature(connection).isPresent()) {
      return;
    } else if (Jdbc.queryOne(
        connection, "SELECT to_regproc(?) IS NULL", row -> row.getBoolean(1), FUNCTION)) {
      Jdbc.execute(connection, CREATE_FUNCTION);
    }
    alterTriggers(
        connection,
        "SHARE ROW EXCLUSIVE",
        """
        CREATE OR REPLACE TRIGGER %2$srows AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION %3$s;
        CREATE OR REPLACE TRIGGER %2$sall BEFORE TRUNCATE ON %1$s EXECUTE FUNCTION %3$s;
        ALTER TABLE %1$s ENABLE ALWAYS TRIGGER %2$srows, ENABLE ALWAYS TRIGGER %2$sall
        """
            .formatted(
                getRelation(),
                getTriggerPrefix(),
                FUNCTION + "(" + Sql.quoteLiteral(namespace) + ")"));
  }

  /** Disables the triggers first, because only their removal waits for readers. */
  public void allowWrites(Connection connection) throws SQLException {
    if (readSignature(connection).isPresent()) {
      alterTriggers(
          connection,
          "SHARE ROW EXCLUSIVE",
          "ALTER TABLE %1$s DISABLE TRIGGER %2$srows, DISABLE TRIGGER %2$sall"
              .formatted(getRelation(), getTriggerPrefix()));
    }
    alterTriggers(
        connection,
        "ACCESS EXCLUSIVE",
        "DROP TRIGGER IF EXISTS %2$srows ON %1$s; DROP TRIGGER IF EXISTS %2$sall ON %1$s"
            .formatted(getRelation(), getTriggerPrefix()));
  }

  /** A lock request that must time out would only delay the clients that queue behind it. */
  private void alterTriggers(Connection connection, String lockMode, String script)
      throws SQLException {
    List<LockHolder> blockers =
        LockHolder.readRelationHolders(connection, List.of(getRelation())).stream()
            .filter(holder -> holder.conflictsWith(lockMode) && !holder.isAutovacuum())
            .filter(LockHolder::isLong)
            .toList();
    if (!blockers.isEmpty()) {
      throw new SQLException(
          "backend pid %d (%s) has locked the partition"
              .formatted(blockers.getFirst().pid(), blockers.getFirst().describeSession()),
          SqlState.LOCK_NOT_AVAILABLE);
    }
    Jdbc.runInTransaction(
        connection,
        transaction -> {
          WriterLocks.lockDefinition(transaction, getRelation());
          Jdbc.execute(transaction, SET_LOCK_TIMEOUT + ";" + script);
        });
  }

  private String getTriggerPrefix() {
    return Namespaces.getWork(tableId, 0) + "_closed_" + expiryId + "_";
  }
}
