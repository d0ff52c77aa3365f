package dev.lockstep.postgres.change;

import static dev.lockstep.core.Sql.qualifyName;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lockstep.core.Namespaces;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.Intent;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.postgres.ConnectionSource;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.engine.ChangeEngine;
import dev.lockstep.postgres.server.PostgresInstallation;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A managed table, and a control table of the same name in another namespace. The engine changes
 * the first and plain PostgreSQL the second; pg_dump and the rows must then agree.
 */
public final class TableFixture implements AutoCloseable {
  public static final TransactionHook NO_HOOK = _ -> {};
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final AtomicLong NEXT_TABLE_ID = new AtomicLong(1);

  private final TemporaryPostgres postgres;
  private final LocalShardEnvironment environment;
  private final ChangeEngine engine;
  private final long tableId = NEXT_TABLE_ID.getAndIncrement();
  private final String tableName;
  private final @Nullable String adoptedNamespace;
  private Connection connection;
  private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
  private long version = 1;
  private Strategy strategy = Strategy.COPY;
  private Intent intent;
  private String normalizationScript = "";

  /** Runs {@code script}, which creates table {@code tableName}, in both namespaces. */
  public TableFixture(TemporaryPostgres postgres, String tableName, String script)
      throws SQLException {
    this(postgres, tableName, script, false);
  }

  TableFixture(TemporaryPostgres postgres, String tableName, String script, boolean adopted)
      throws SQLException {
    this.adoptedNamespace = adopted ? "adopted_" + tableId : null;
    this.postgres = postgres;
    this.environment = new LocalShardEnvironment(postgres.getAgentLogin());
    this.engine = new ChangeEngine(environment);
    this.tableName = tableName;
    this.connection = registerResource(environment.openConnection());
    for (String namespace : List.of(getLiveNamespace(), getControlNamespace())) {
      executeIn(
          namespace,
          """
          CREATE SCHEMA %1$s;
          %2$s;
          GRANT USAGE ON SCHEMA %1$s TO lockstep_app;
          GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON ALL TABLES IN SCHEMA %1$s TO lockstep_app;
          GRANT USAGE ON ALL SEQUENCES IN SCHEMA %1$s TO lockstep_app
          """
              .formatted(namespace, script));
    }
  }

  /** Creates table t (day, id, v, n) with partitions p0 to p2. Row i has day = i % 3 and v = i. */
  public static TableFixture createStandardTable(TemporaryPostgres postgres, int rowCount)
      throws SQLException {
    return createTable(postgres, rowCount, false);
  }

  /** Creates the standard table in a shared namespace, as on an adopted server. */
  public static TableFixture createAdoptedTable(TemporaryPostgres postgres, int rowCount)
      throws SQLException {
    return createTable(postgres, rowCount, true);
  }

  private static TableFixture createTable(TemporaryPostgres postgres, int rowCount, boolean adopted)
      throws SQLException {
    return new TableFixture(
        postgres,
        "t",
        """
        CREATE TABLE t (day int, id int, v text, n int DEFAULT 0, PRIMARY KEY (day, id))
          PARTITION BY RANGE (day);
        CREATE TABLE p0 PARTITION OF t FOR VALUES FROM (0) TO (1);
        CREATE TABLE p1 PARTITION OF t FOR VALUES FROM (1) TO (2);
        CREATE TABLE p2 PARTITION OF t FOR VALUES FROM (2) TO (3);
        INSERT INTO t SELECT i %% 3, i, i FROM generate_series(1, %d) i
        """
            .formatted(rowCount),
        adopted);
  }

  public static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).pollInSameThread().pollInterval(Duration.ofMillis(5)).until(condition);
  }

  public static void waitUntilReady(ChangeExecution change) {
    assertThat(waitForOutcome(change).failure()).isNull();
  }

  public static BuildProgress waitForOutcome(ChangeExecution change) {
    waitUntil(() -> change.getProgress().ready() || change.getProgress().failure() != null);
    return change.getProgress();
  }

  public static BuildProgress.Failure waitForFailure(ChangeExecution change) {
    waitUntil(() -> change.getProgress().failure() != null);
    return change.getProgress().failure();
  }

  /** Waits until {@code change} reports a lack of disk space, and returns that report. */
  public static String waitForDiskShortage(ChangeExecution change) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              assertThat(change.getProgress().failure()).isNull();
              return String.valueOf(change.getProgress().waitingFor());
            },
            reason -> reason.startsWith("disk space on"));
  }

  /** Returns whether a crash of the server can have caused {@code sqlState}. */
  static boolean isDisconnection(String sqlState) {
    return sqlState.startsWith("08") || sqlState.startsWith("57P");
  }

  public static long countCopiedRows(ChangeExecution change) {
    return change.getProgress().partitions().values().stream()
        .mapToLong(BuildProgress.PartitionState::copiedRows)
        .sum();
  }

  long getTableId() {
    return tableId;
  }

  public String getLiveNamespace() {
    return Namespaces.getLive(tableId, adoptedNamespace);
  }

  public String getControlNamespace() {
    return "control_" + tableId;
  }

  public TableLayout getLayout() {
    return TableLayout.ofManagedTable(tableId, tableName, version)
        .withLiveNamespace(getLiveNamespace());
  }

  public LocalShardEnvironment getEnvironment() {
    return environment;
  }

  public ChangeEngine getEngine() {
    return engine;
  }

  /** Crashes the server, which loses its unwritten WAL, and reconnects after the recovery. */
  void crashServer() throws IOException, SQLException {
    postgres.crashAndRestart();
    connection = registerResource(environment.openConnection());
  }

  public int getServerVersion() throws SQLException {
    return connection.getMetaData().getDatabaseMajorVersion();
  }

  public <T extends AutoCloseable> T registerResource(T resource) {
    resources.addFirst(resource);
    return resource;
  }

  public ChangePlan planChange(String ddl, Map<String, String> settings) throws SQLException {
    return engine.planChange(getLayout(), List.of(ddl), settings, strategy);
  }

  /** Sets the strategy that later plans request. The default is COPY. */
  public TableFixture setStrategy(Strategy strategy) {
    this.strategy = strategy;
    return this;
  }

  /** Plans and begins a change, without starting its build. */
  public ChangeExecution beginChange(String ddl) throws Exception {
    return beginChange(planChange(ddl, Map.of()));
  }

  public ChangeExecution beginChange(ChangePlan plan) throws Exception {
    version++;
    ChangeExecution change = reopenChange(plan);
    change.begin(NO_HOOK);
    return change;
  }

  /** Opens the newest change again, as a restarted agent does. */
  public ChangeExecution reopenChange() throws SQLException {
    return registerResource(engine.openChange(intent, adoptedNamespace));
  }

  /** Opens the newest change again with {@code plan} in its intent. */
  ChangeExecution reopenChange(ChangePlan plan) throws SQLException {
    intent =
        new Intent(
            "change-" + tableId + "-" + version,
            0,
            tableId,
            tableName,
            version - 1,
            version,
            plan,
            List.of());
    return reopenChange();
  }

  /** Makes the begun change build p0 incrementally, whatever its size and update rate. */
  void selectIncrementalBuild() throws SQLException {
    Jdbc.execute(
        connection,
        "UPDATE %s SET build_mode = 'INCREMENTAL' WHERE name = 'p0'"
            .formatted(getLayout().qualifyWork("partitions")));
  }

  /** Begins a change and waits until it is ready. */
  public ChangeExecution buildChange(String ddl) throws Exception {
    ChangeExecution change = beginChange(ddl);
    change.startBuild();
    waitUntilReady(change);
    return change;
  }

  /** Begins a rate-limited change and waits until it has copied its first rows. */
  public ChangeExecution startThrottledChange(String ddl, long maxRowsPerSecond) throws Exception {
    ChangeExecution change = beginChange(ddl);
    change.setControls(new ChangeControls(false, maxRowsPerSecond, false));
    change.startBuild();
    waitUntil(() -> countCopiedRows(change) > 0 || change.getProgress().failure() != null);
    return change;
  }

  /** Removes the rate limit, waits until the change is ready, and prepares it. */
  public void prepareChange(ChangeExecution change) throws Exception {
    change.setControls(ChangeControls.DEFAULT);
    change.startBuild();
    waitUntilReady(change);
    change.prepare(NO_HOOK);
  }

  /** Swaps a prepared change, runs its DDL on the control table, and compares the two tables. */
  public void swapAndCompare(ChangeExecution change) throws Exception {
    change.swap(NO_HOOK, SwapGate.NONE);
    compareSwappedChange(change);
  }

  public void retrySwapAndCompare(ChangeExecution change) throws Exception {
    retrySwap(change, SwapGate.NONE);
    compareSwappedChange(change);
  }

  /**
   * Repeats the swap of an adopted table while it waits for a lock, a snapshot or a second copy.
   */
  void retrySwap(ChangeExecution change, SwapGate gate) {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof SQLException cause
                    && SqlFailures.getState(cause).startsWith("55"))
        .untilAsserted(() -> change.swap(NO_HOOK, gate));
  }

  void compareSwappedChange(ChangeExecution change) throws Exception {
    cleanUpChange(change);
    executeIn(getControlNamespace(), String.join("\n;", intent.plan().statements()));
    assertEqualToControl();
  }

  public void commitAndCompare(ChangeExecution change) throws Exception {
    prepareChange(change);
    swapAndCompare(change);
  }

  /** Commits a change whose result is not reproducible on the control table. */
  public void commitChange(ChangeExecution change) throws Exception {
    commitChange(change, SwapGate.NONE);
  }

  public void commitChange(ChangeExecution change, SwapGate gate) throws Exception {
    prepareChange(change);
    change.swap(NO_HOOK, gate);
    cleanUpChange(change);
  }

  public void abortAndCompare(ChangeExecution change) throws Exception {
    change.abort(NO_HOOK);
    cleanUpChange(change);
    assertEqualToControl();
  }

  /** Cleans up twice and checks that no object of any change of this table remains. */
  public void cleanUpChange(ChangeExecution change) throws Exception {
    await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsMatching(
            failure -> failure instanceof SQLException cause && SqlFailures.isLockFailure(cause))
        .untilAsserted(change::cleanUp);
    change.cleanUp();
    change.close();
    assertThat(
            queryValues(
                """
                SELECT name FROM (SELECT nspname FROM pg_namespace UNION SELECT tgname FROM pg_trigger
                  UNION SELECT relname FROM pg_class UNION SELECT conname FROM pg_constraint) names(name)
                WHERE starts_with(name, '%s_') OR starts_with(name, 'lockstep_plan')
                """
                    .formatted(Namespaces.getLive(tableId))))
        .isEmpty();
  }

  /** Sets a script that runs on both tables before each comparison. */
  void setNormalizationScript(String script) {
    normalizationScript = script;
  }

  public void assertEqualToControl() throws Exception {
    executeOnBoth(normalizationScript);
    List<String> actual = dumpSchema(getLiveNamespace());
    List<String> expected = dumpSchema(getControlNamespace());
    assertThat(actual)
        .withFailMessage(
            "unexpected schema lines %s, missing %s",
            actual.stream().filter(line -> !expected.contains(line)).toList(),
            expected.stream().filter(line -> !actual.contains(line)).toList())
        .isEqualTo(expected);
    assertThat(
            queryValues(
                """
                WITH live AS (SELECT (r.*)::text FROM %s r), control AS (SELECT (r.*)::text FROM %s r)
                SELECT 'unexpected ' || r FROM (TABLE live EXCEPT ALL TABLE control) d(r)
                UNION ALL SELECT 'missing ' || r FROM (TABLE control EXCEPT ALL TABLE live) d(r) LIMIT 10
                """
                    .formatted(
                        qualifyName(getLiveNamespace(), tableName),
                        qualifyName(getControlNamespace(), tableName))))
        .isEmpty();
  }

  /** Opens a client session whose search_path is the live namespace. The fixture closes it. */
  public Connection openClient() throws SQLException {
    return openSession(postgres.getApplicationLogin());
  }

  /** Opens a client session and runs {@code sql} in a transaction that stays open. */
  public Connection openTransaction(String sql) throws SQLException {
    Connection client = openClient();
    client.setAutoCommit(false);
    Jdbc.execute(client, sql);
    return client;
  }

  public Connection openSession(ConnectionSource login) throws SQLException {
    Connection session = registerResource(login.openConnection());
    Jdbc.execute(session, "SET search_path = public, " + getLiveNamespace());
    return session;
  }

  /** Returns a script that runs {@code sql} on the control table and on the live table. */
  public String duplicateStatement(String sql) {
    return "SET search_path = %s, public; %3$s; SET search_path = %s, public; %3$s"
        .formatted(getControlNamespace(), getLiveNamespace(), sql);
  }

  public void executeOnBoth(String sql) throws SQLException {
    Jdbc.execute(connection, duplicateStatement(sql));
  }

  public void executeIn(String namespace, String sql) throws SQLException {
    Jdbc.execute(connection, "SET search_path = " + namespace + ", public; " + sql);
  }

  /** Returns the first column of a query on the live namespace. */
  public List<String> queryValues(String sql) throws SQLException {
    return VerbatimSql.queryList(
        connection,
        "SET search_path = " + getLiveNamespace() + ", public; " + sql,
        row -> row.getString(1));
  }

  public long queryNumber(String sql) throws SQLException {
    return Long.parseLong(queryValues(sql).getFirst());
  }

  @Override
  public void close() {
    for (AutoCloseable resource : resources) {
      try {
        resource.close();
      } catch (Exception failure) {
        throw new AssertionError(failure);
      }
    }
  }

  private List<String> dumpSchema(String namespace) throws Exception {
    PostgresLogin login = postgres.getAgentLogin();
    ProcessBuilder builder =
        new ProcessBuilder(
            PostgresInstallation.findInstallation().binDirectory().resolve("pg_dump").toString(),
            "--schema-only",
            "--schema=" + namespace,
            "--schema=" + namespace + "_archive",
            "--host=" + login.host(),
            "--port=" + login.port(),
            "--username=" + login.user(),
            login.database());
    builder.environment().put("PGPASSWORD", login.password());
    Process process = builder.redirectErrorStream(true).start();
    String dump = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(dump).isZero();
    return dump.replace(namespace, "namespace")
        .lines()
        .filter(line -> !line.isBlank() && !line.startsWith("--") && !line.startsWith("\\"))
        .toList();
  }
}
