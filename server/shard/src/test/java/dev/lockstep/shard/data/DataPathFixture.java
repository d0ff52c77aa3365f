package dev.lockstep.shard.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lockstep.cluster.ClusterInitializer;
import dev.lockstep.cluster.ClusterLayout;
import dev.lockstep.cluster.PortReservation;
import dev.lockstep.common.ClusterConfig;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.TransactionHook;
import dev.lockstep.postgres.change.SwapGate;
import dev.lockstep.postgres.change.throttle.WriteLatencyMonitor;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.postgres.state.StoredState;
import dev.lockstep.postgres.table.ClientRoles;
import dev.lockstep.rpc.Credentials;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.backend.ServingAuthority;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.Replication;
import dev.lockstep.sql.Parameter;
import dev.lockstep.wire.BackendType;
import dev.lockstep.wire.DataRows;
import dev.lockstep.wire.Formats;
import dev.lockstep.wire.Message;
import dev.lockstep.wire.PostgresException;
import dev.lockstep.wire.link.Access;
import dev.lockstep.wire.link.BoundStatement;
import dev.lockstep.wire.link.LinkException;
import dev.lockstep.wire.link.Response;
import dev.lockstep.wire.link.RowHint;
import dev.lockstep.wire.link.SessionLinkBudget;
import dev.lockstep.wire.link.SessionOwner;
import dev.lockstep.wire.link.ShardLink;
import dev.lockstep.wire.link.ShardSession;
import dev.lockstep.wire.link.StatementTemplate;
import dev.lockstep.wire.link.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * One shard's data server on a real PostgreSQL, and a gateway's link to it. Each test starts with
 * the table {@code items (id, value)} and the rows 1 to 10, whose value is 0.
 */
final class DataPathFixture
    implements BeforeAllCallback,
        BeforeEachCallback,
        AfterAllCallback,
        ServingAuthority,
        Replication {
  private static final long TABLE_ID = 1;
  private static final String NODE_NAME = "shard-0";

  private final TemporaryPostgres postgres =
      new TemporaryPostgres(Map.of("max_connections", "200"));
  private PortReservation ports;
  private Path directory;
  private NodeContext node;
  private Credentials gatewayCredentials;
  private DataServer server;
  private DataService service;
  private volatile long schemaVersion = 1;
  volatile boolean handingOff;
  volatile boolean failoverRequested;
  volatile boolean replicating = true;
  volatile List<StoredState.StoredTable> tables = List.of();
  final Semaphore handoffChecks = new Semaphore(0);
  ShardLink link;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    postgres.start();
    ClientRoles.installRoles(postgres.getAdminLogin());
    executeAsAdmin("GRANT CREATE ON DATABASE lockstep TO lockstep_app");
    ClusterLayout layout = ClusterLayout.ofLocalNodes(1, 1, 1, 1, 1);
    ports = new PortReservation(layout.getPortCount());
    directory = Files.createTempDirectory("lockstep-data-path-");
    ClusterInitializer.initializeCluster(directory, layout.withBasePort(ports.getBasePort()));
    node = NodeContext.open(directory, NODE_NAME, directory.resolve(NODE_NAME));
    gatewayCredentials = new Credentials(ClusterConfig.resolveFile(directory), "gateway-0");
    server = new DataServer(node);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws SQLException {
    restartService();
    executeDirectly(
        """
        DROP SCHEMA IF EXISTS live CASCADE; CREATE SCHEMA live;
        CREATE TABLE live.items (id int PRIMARY KEY, value int NOT NULL DEFAULT 0);
        INSERT INTO live.items SELECT generate_series(1, 10)
        """);
  }

  /** Replaces the service and the link, as a failover does. */
  void restartService() throws SQLException {
    if (service != null) {
      service.close();
      link.close();
    }
    failoverRequested = false;
    PrimaryContext primary =
        new PrimaryContext(
            0,
            1,
            postgres.getAgentLogin(),
            ClientRoles.getLogins(postgres.getApplicationLogin()),
            postgres.getAdminLogin(),
            directory.resolve("data"),
            this);
    service = server.startService(primary, this, new WriteLatencyMonitor());
    link = createLink(new SessionLinkBudget(100 << 20));
  }

  ShardLink createLink(SessionLinkBudget budget) {
    return new ShardLink(0, node.node(), gatewayCredentials.getSslContext(), budget);
  }

  DataService getService() {
    return service;
  }

  Connection openAdminConnection() throws SQLException {
    return postgres.getAdminLogin().openConnection();
  }

  SwapGate getSwapGate() {
    return service.getSwapGate(TABLE_ID);
  }

  /** Replaces the table by a copy with one more column, under the gate and the lock of a swap. */
  void swapTable() throws SQLException, InterruptedException {
    swapTable(_ -> {});
  }

  /** Swaps the table, and runs {@code beforeCommit} as a superuser in the swap's transaction. */
  void swapTable(TransactionHook beforeCommit) throws SQLException, InterruptedException {
    SwapGate gate = getSwapGate();
    gate.closeGate();
    try (Connection connection = openAdminConnection()) {
      Jdbc.execute(
          connection,
          """
          BEGIN; SET ROLE lockstep_app; LOCK live.items IN EXCLUSIVE MODE; CREATE SCHEMA shadow;
          CREATE TABLE shadow.items (LIKE live.items INCLUDING ALL, added_%1$d int);
          INSERT INTO shadow.items SELECT * FROM live.items;
          ALTER SCHEMA live RENAME TO retired_%1$d; ALTER SCHEMA shadow RENAME TO live; RESET ROLE
          """
              .formatted(schemaVersion));
      beforeCommit.run(connection);
      Jdbc.execute(connection, "COMMIT");
      schemaVersion = Math.incrementExact(schemaVersion);
    } finally {
      gate.reopenGate();
    }
  }

  /** Returns a statement for the current schema version. */
  BoundStatement bindStatement(Access access, String sql, Object... values) {
    List<Parameter> parameters =
        Stream.of(values).map(value -> Parameter.ofText(value.toString())).toList();
    long version = schemaVersion;
    Versions versions =
        new Versions(version, List.of(new Versions.TableVersion(TABLE_ID, version)));
    return new BoundStatement(
        new StatementTemplate(sql, BoundStatement.getTypes(parameters), versions, access, true),
        BoundStatement.encodeBindings(parameters, Formats.TEXT));
  }

  /** Returns the first value that a batched write returns, or its tag, SQLSTATE or failure kind. */
  String executeWrite(Access access, String sql, Object... values) {
    try {
      List<Message> reply =
          link.executeInBatch(bindStatement(access, sql, values), RowHint.NONE, false, Map.of());
      return reply.stream()
          .filter(message -> message.type() == BackendType.DATA_ROW)
          .map(row -> DataRows.decodeText(row, 0))
          .findFirst()
          .orElse(reply.getLast().openPayload().readString());
    } catch (PostgresException error) {
      return error.getSqlState();
    } catch (LinkException failure) {
      return failure.getKind().name();
    }
  }

  ShardSession openSession(Map<String, String> settings) {
    return openSession(UUID.randomUUID().getLeastSignificantBits(), settings);
  }

  ShardSession openSession(long clientId, Map<String, String> settings) {
    return openSession(link, clientId, settings);
  }

  static ShardSession openSession(ShardLink link, long clientId, Map<String, String> settings) {
    return link.openSession(createOwner(clientId, settings));
  }

  static SessionOwner createOwner(long clientId, Map<String, String> settings) {
    return new SessionOwner() {
      @Override
      public long getClientId() {
        return clientId;
      }

      @Override
      public Map<String, String> getSettings() {
        return settings;
      }

      @Override
      public void handleNotice(Message notice) {}
    };
  }

  /** Opens a session and runs {@code statements}, which do not reference the table. */
  ShardSession openSession(String... statements) {
    ShardSession session = openSession(Map.of());
    Stream.of(statements).forEach(sql -> session.executeSql(sql).awaitCompletion());
    return session;
  }

  /** Returns the first value of the result, or the command tag if there is no row. */
  String queryValue(ShardSession session, Access access, String sql) {
    Response response = session.executeStatement(bindStatement(access, sql));
    Message row = response.readRow();
    String commandTag = response.awaitCompletion();
    return row == null ? commandTag : DataRows.decodeText(row, 0);
  }

  void executeDirectly(String sql) throws SQLException {
    try (Connection connection = postgres.getApplicationLogin().openConnection()) {
      Jdbc.execute(connection, sql);
    }
  }

  void executeAsAdmin(String sql) throws SQLException {
    try (Connection connection = postgres.getAdminLogin().openConnection()) {
      Jdbc.execute(connection, sql);
    }
  }

  /** Unless {@code replicating}, commits wait for a standby. */
  void setReplicating(boolean replicating) throws SQLException {
    String names = replicating ? "" : "absent";
    this.replicating = replicating;
    executeAsAdmin("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    executeAsAdmin("SELECT pg_reload_conf()");
    awaitValue("SELECT length(current_setting('synchronous_standby_names'))", names.length());
    // The checkpointer publishes the setting to committing backends.
    executeAsAdmin("CHECKPOINT");
  }

  long queryDirectly(String sql) throws SQLException {
    try (Connection connection = postgres.getAdminLogin().openConnection()) {
      return Jdbc.queryOne(connection, sql, row -> row.getLong(1));
    }
  }

  void awaitValue(String sql, long expected) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> assertThat(queryDirectly(sql)).isEqualTo(expected));
  }

  static <T> Future<T> startTask(Callable<T> body) {
    FutureTask<T> task = new FutureTask<>(body);
    Thread.startVirtualThread(task);
    return task;
  }

  static <T> List<T> runConcurrently(int taskCount, IntFunction<T> body) throws Exception {
    List<T> results = new ArrayList<>();
    for (Future<T> task :
        IntStream.range(0, taskCount)
            .mapToObj(index -> startTask(() -> body.apply(index)))
            .toList()) {
      results.add(task.get());
    }
    return results;
  }

  static void assertFailure(LinkException.Kind expected, Response response) {
    assertThatThrownBy(response::awaitCompletion)
        .isInstanceOfSatisfying(
            LinkException.class, failure -> assertThat(failure.getKind()).isEqualTo(expected));
  }

  @Override
  public Verdict checkVersions(Versions versions) {
    return versions.catalogVersion() == schemaVersion ? Verdict.CURRENT : Verdict.STALE;
  }

  @Override
  public void awaitVersions(Versions versions, Duration timeout) {}

  @Override
  public boolean isHandingOff(long tableId) {
    handoffChecks.release();
    return handingOff;
  }

  @Override
  public boolean confirmPrimary() {
    return true;
  }

  @Override
  public Collection<StoredState.StoredTable> getTables() {
    return tables;
  }

  @Override
  public List<String> getLiveNamespaces() {
    return List.of("live", "lockstep_t1");
  }

  @Override
  public boolean confirmReplication(Duration timeout) {
    return replicating;
  }

  @Override
  public void requestFailover(String reason) {
    failoverRequested = true;
  }

  @Override
  public long getStandbyLagBytes() {
    return 0;
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    link.close();
    server.close();
    node.close();
    ports.close();
    postgres.close();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }
}
