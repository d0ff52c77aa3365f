package dev.lockstep.postgres.change;

import dev.lockstep.postgres.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Another transaction that has locked a table or one of its partitions.
 *
 * @param pid 0 for a prepared transaction
 * @param modes its locks on the table, by their names in pg_locks
 * @param idleTime zero while it runs a statement
 * @param blocksWaiter whether the backend that the query named waits for it, on any relation
 */
public record LockHolder(
    String transactionId,
    int pid,
    Kind kind,
    String applicationName,
    List<String> modes,
    Duration age,
    Duration idleTime,
    boolean blocksWaiter) {
  /** Determines whether and how the agent can end the transaction. */
  public enum Kind {
    /** The only kind that a {@link LockPolicy} terminates. */
    CLIENT("a client"),
    /**
     * A backend that waits for a standby has committed; ending it would expose that commit. One
     * that waits for the WAL cannot be interrupted.
     */
    COMMITTING("a commit"),
    /** PostgreSQL cancels it for any lock request. */
    AUTOVACUUM("autovacuum"),
    /** PostgreSQL never cancels it; see {@link AutovacuumCanceller}. */
    WRAPAROUND_VACUUM("an anti-wraparound vacuum"),
    /** A session with the application_name of the reading connection. */
    OWN("the agent"),
    MAINTENANCE("DDL or maintenance"),
    SUPERUSER("a superuser"),
    PREPARED("a prepared transaction");

    private final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  /** The lock modes in the syntax of LOCK TABLE, in the order of {@link #CONFLICTS}. */
  private static final List<String> MODES =
      List.of(
          "ACCESS SHARE",
          "ROW SHARE",
          "ROW EXCLUSIVE",
          "SHARE UPDATE EXCLUSIVE",
          "SHARE",
          "SHARE ROW EXCLUSIVE",
          "EXCLUSIVE",
          "ACCESS EXCLUSIVE");

  /** PostgreSQL's conflict matrix of table locks. */
  private static final List<String> CONFLICTS =
      List.of(
          ".......X",
          "......XX",
          "....XXXX",
          "...XXXXX",
          "..XX.XXX",
          "..XXXXXX",
          ".XXXXXXX",
          "XXXXXXXX");

  private static final String QUERY =
      """
      WITH blocking AS (SELECT unnest(pg_blocking_pids(?)) AS pid),
      locks AS (
        SELECT virtualtransaction, pid, mode,
          granted AND locktype = 'relation' AND mode <> 'SIReadLock'
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND relation IN (SELECT to_regclass(name)::oid FROM unnest(?::text[]) name
              UNION SELECT inhrelid FROM pg_inherits WHERE inhparent = (SELECT to_regclass(?))) AS on_table
        FROM pg_locks WHERE pid IS DISTINCT FROM pg_backend_pid()),
      holders AS (
        SELECT virtualtransaction, pid, array_agg(DISTINCT mode) FILTER (WHERE on_table) AS modes
        FROM locks WHERE on_table OR pid IN (TABLE blocking) GROUP BY 1, 2)
      SELECT virtualtransaction, coalesce(pid, 0),
        CASE WHEN pid IS NULL THEN 'PREPARED'
          WHEN backend_type = 'autovacuum worker' THEN
            CASE WHEN query LIKE '%(to prevent wraparound)' THEN 'WRAPAROUND_VACUUM' ELSE 'AUTOVACUUM' END
          WHEN usename = session_user AND application_name = current_setting('application_name') THEN 'OWN'
          WHEN NOT modes <@ '{AccessShareLock, RowShareLock, RowExclusiveLock}'
            OR backend_type NOT IN ('client backend', 'parallel worker') THEN 'MAINTENANCE'
          WHEN wait_event = 'SyncRep' OR wait_event ILIKE 'WAL%' THEN 'COMMITTING'
          WHEN (SELECT rolsuper FROM pg_roles WHERE oid = usesysid)
            AND NOT current_setting('is_superuser')::boolean THEN 'SUPERUSER'
          ELSE 'CLIENT' END,
        coalesce(modes, '{}') AS modes,
        extract(epoch FROM clock_timestamp() - xact_start) * 1000,
        CASE WHEN state <> 'active' THEN extract(epoch FROM clock_timestamp() - state_change) * 1000 END,
        pid IN (TABLE blocking), coalesce(application_name, '')
      FROM holders LEFT JOIN pg_stat_activity USING (pid) ORDER BY xact_start
      """;

  private static final int MAX_DESCRIBED_COUNT = 5;
  private static final Pattern WORK_NAMESPACE = Pattern.compile("lockstep_t\\d+_w\\d+");

  /**
   * Returns the holders that conflict with a lock on {@code table} in {@code mode}, oldest first.
   */
  public static List<LockHolder> readBlockers(Connection connection, String table, String mode)
      throws SQLException {
    return readHolders(connection, table, 0).stream()
        .filter(holder -> holder.conflictsWith(mode))
        .toList();
  }

  /**
   * Returns the holders of {@code table}, and the transactions for which backend {@code waiterPid}
   * waits. It locks no relation of the table.
   */
  static List<LockHolder> readHolders(Connection connection, String table, int waiterPid)
      throws SQLException {
    return queryHolders(connection, List.of(table), table, waiterPid);
  }

  /** Returns the holders of any lock on the quoted {@code relations}, without their partitions. */
  public static List<LockHolder> readRelationHolders(Connection connection, List<String> relations)
      throws SQLException {
    return queryHolders(connection, relations, null, 0);
  }

  /** The holders of the partitions of {@code parent} are included. */
  private static List<LockHolder> queryHolders(
      Connection connection, List<String> relations, @Nullable String parent, int waiterPid)
      throws SQLException {
    return Jdbc.queryList(
        connection,
        QUERY,
        row ->
            new LockHolder(
                row.getString(1),
                row.getInt(2),
                Kind.valueOf(row.getString(3)),
                row.getString(8),
                VerbatimSql.getStrings(row, "modes"),
                Duration.ofMillis((long) row.getDouble(5)),
                Duration.ofMillis((long) row.getDouble(6)),
                row.getBoolean(7)),
        waiterPid,
        relations.toArray(String[]::new),
        parent);
  }

  /** Returns a bounded text such as "backend pids [7, 9]: a client, a superuser". */
  public static String describeHolders(List<LockHolder> holders) {
    List<LockHolder> listed = holders.stream().limit(MAX_DESCRIBED_COUNT).toList();
    return "backend pids %s: %s"
        .formatted(
            listed.stream().map(LockHolder::pid).distinct().toList(),
            listed.stream()
                .map(holder -> holder.kind.description)
                .distinct()
                .collect(Collectors.joining(", ")));
  }

  /** Returns a text such as {@code a client, application "psql", open for 12 s}. */
  public String describeSession() {
    return kind.description
        + (applicationName.isEmpty() ? "" : ", application \"" + applicationName + "\"")
        + (age.isZero() ? "" : ", open for " + age.toSeconds() + " s");
  }

  public boolean isLong() {
    return age.compareTo(LockPolicy.LONG_TRANSACTION_AGE) >= 0;
  }

  /** Returns whether it is a session of a change or move, which is named after its namespace. */
  public boolean belongsToChange() {
    return WORK_NAMESPACE.matcher(applicationName).matches();
  }

  public boolean isAutovacuum() {
    return kind == Kind.AUTOVACUUM || kind == Kind.WRAPAROUND_VACUUM;
  }

  public boolean conflictsWith(String requestedMode) {
    String conflicts = CONFLICTS.get(MODES.indexOf(requestedMode));
    return IntStream.range(0, MODES.size())
        .filter(index -> conflicts.charAt(index) == 'X')
        .mapToObj(index -> MODES.get(index).replace(" ", "") + "Lock")
        .anyMatch(name -> modes.stream().anyMatch(name::equalsIgnoreCase));
  }
}
