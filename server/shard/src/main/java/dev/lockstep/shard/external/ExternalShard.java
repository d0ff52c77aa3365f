package dev.lockstep.shard.external;

import dev.lockstep.client.MetadataClient;
import dev.lockstep.client.MetadataUnavailableException;
import dev.lockstep.client.ReplicaMethods;
import dev.lockstep.common.PeriodicTask;
import dev.lockstep.core.Sql;
import dev.lockstep.core.failover.ReplicaProbe;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.core.metadata.Query;
import dev.lockstep.core.model.Catalog;
import dev.lockstep.core.model.Table;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.external.Attachment;
import dev.lockstep.postgres.external.ExternalServer;
import dev.lockstep.postgres.external.Fleet;
import dev.lockstep.postgres.server.PostgresLogin;
import dev.lockstep.rpc.NodeContext;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.PrimaryLifecycle;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's services against a PostgreSQL that someone else operates. The server holds
 * Lockstep state only while the catalog has a table. After a restart or failover of the server the
 * services start again from the state that it then has.
 */
public final class ExternalShard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExternalShard.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Lockstep holds no election for an external server. */
  private static final long TERM = 1;

  private final NodeContext context;
  private final MetadataClient metadata;
  private final PrimaryLifecycle lifecycle;
  private final Attachment attachment;
  private final PeriodicTask supervision;
  private @Nullable Connection monitor;
  private @Nullable ExternalServer attachedServer;
  private volatile @Nullable AutoCloseable services;
  private volatile @Nullable String problem;
  private boolean closed;

  /** Not null while the services run on a state that was not compared with the metadata. */
  private @Nullable RestoredMetadataCheck pendingCheck;

  /** Starts supervising the only shard of the node. */
  public ExternalShard(NodeContext context, MetadataClient metadata, PrimaryLifecycle lifecycle) {
    this.context = context;
    this.metadata = metadata;
    this.lifecycle = lifecycle;
    this.attachment =
        new Attachment(context.cluster().clusterId(), context.node().shardIds().getFirst());
    this.supervision =
        new PeriodicTask(
            "shard=" + attachment.shardId() + " attachment", POLL_INTERVAL, this::superviseServer);
    context
        .rpcServer()
        .register(ReplicaMethods.PROBE, _ -> new ReplicaProbe.Response(List.of(getStatus())));
    supervision.start();
  }

  private ReplicaStatus getStatus() {
    return new ReplicaStatus(
        attachment.shardId(),
        TERM,
        services == null ? ReplicaState.STARTING : ReplicaState.PRIMARY,
        true,
        null,
        true,
        0,
        0,
        problem,
        null);
  }

  private synchronized void superviseServer() throws Exception {
    try {
      if (closed) {
        return;
      } else if (monitor == null) {
        attachServer();
      } else if (isReplaced(monitor)) {
        throw createReplacedFailure();
      } else if (hasNewLogins()) {
        detachServer();
        attachServer();
      } else if (pendingCheck != null && findOlderCatalog(pendingCheck).isPresent()) {
        detachServer();
      } else if (isReleased(monitor)) {
        stopServices();
        Attachment.removeState(monitor);
        LOG.info("shard={} removed its state from the server", attachment.shardId());
        detachServer();
      }
      problem = services == null ? "no table is adopted" : null;
    } catch (SQLException | IOException | RuntimeException failure) {
      problem = failure.getMessage();
      detachServer();
      throw failure;
    }
  }

  /**
   * The metadata refuses the revoked certificate of a replaced host, and so cannot stop its work.
   */
  private boolean isReplaced(Connection connection) throws SQLException {
    try {
      if (Attachment.hasOtherAgent(connection)) {
        var _ = isCatalogEmpty();
      }
      return false;
    } catch (MetadataUnavailableException unavailable) {
      return true;
    }
  }

  private static IOException createReplacedFailure() {
    return new IOException("another agent is attached, and the metadata does not answer this one");
  }

  private boolean hasNewLogins() {
    try {
      return !readFleet().servers().get(attachment.shardId()).equals(attachedServer);
    } catch (IOException unreadable) {
      // The logins in use remain valid, and the next attachment reports the failure.
      return false;
    }
  }

  private void attachServer() throws Exception {
    ExternalServer server = readFleet().servers().get(attachment.shardId());
    attachedServer = server;
    PostgresLogin primary = server.findPrimary();
    Connection connection = primary.openConnection(Map.of("socketTimeout", "10"));
    monitor = connection;
    if (isReplaced(connection)) {
      throw createReplacedFailure();
    } else if (!attachment.isInstalled(connection)) {
      List<Table> tables = metadata.query(new Query.GetCatalog()).tables();
      if (tables.isEmpty()) {
        detachServer();
        return;
      } else if (tables.stream().anyMatch(table -> table.schemaVersion() > Table.INITIAL_VERSION)) {
        // New state would start at the first version, and so repeat every committed change.
        throw new IOException(
            "the database lacks the schema \"lockstep\", which records the applied changes;"
                + " restore it, or release the tables and adopt them again");
      }
      attachment.install(connection);
    }
    String instanceCheck = buildInstanceCheck(connection);
    PostgresLogin login = primary.withConnectScript(primary.connectScript() + instanceCheck);
    RestoredMetadataCheck check = new RestoredMetadataCheck(attachment.shardId(), metadata, login);
    Catalog olderCatalog = findOlderCatalog(check).orElse(null);
    if (olderCatalog != null) {
      check.rewindState(olderCatalog);
      LOG.warn(
          "shard={} returned to catalog version {}", attachment.shardId(), olderCatalog.version());
    }
    Attachment.markMonitor(connection);
    services =
        lifecycle.start(
            new PrimaryContext(
                attachment.shardId(),
                TERM,
                login,
                server.getClientLogins(login, instanceCheck),
                null,
                null,
                new ExternalReplication(login)));
    LOG.info("shard={} attached to {}", attachment.shardId(), login);
  }

  /** Without a quorum the check stays pending, because a recovery needs the services. */
  private Optional<Catalog> findOlderCatalog(RestoredMetadataCheck check) throws SQLException {
    try {
      pendingCheck = null;
      return check.findOlderCatalog();
    } catch (MetadataUnavailableException unavailable) {
      pendingCheck = check;
      return Optional.empty();
    }
  }

  /**
   * An address can pass to a standby that lacks recent commits before the monitor connection fails.
   * The services must not reach it with the state that they hold in memory.
   */
  private static String buildInstanceCheck(Connection connection) throws SQLException {
    String startTime =
        Jdbc.queryOne(
            connection,
            "SELECT extract(epoch FROM pg_postmaster_start_time())",
            row -> row.getString(1));
    return """
    DO $$ BEGIN IF extract(epoch FROM pg_catalog.pg_postmaster_start_time()) <> %s THEN
      RAISE 'the server has restarted or failed over' USING ERRCODE = '08006';
    END IF; END $$
    """
        .formatted(Sql.quoteLiteral(startTime));
  }

  private boolean isReleased(Connection connection) throws SQLException, IOException {
    if (Attachment.isStateInUse(connection)
        || Attachment.hasPreparedTransactions(connection)
        || !isCatalogEmpty()) {
      return false;
    }
    // Another shard may still have to ask for a commit decision.
    for (ExternalServer server :
        Attachment.hasCommitDecisions(connection)
            ? readFleet().servers()
            : List.<ExternalServer>of()) {
      try (Connection other = server.findPrimary().openConnection()) {
        if (Attachment.hasPreparedTransactions(other)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isCatalogEmpty() {
    return metadata.query(new Query.GetCatalog()).tables().isEmpty();
  }

  private Fleet readFleet() throws IOException {
    return Fleet.readStored(context.credentials().getDirectory());
  }

  private void stopServices() throws Exception {
    AutoCloseable running = services;
    services = null;
    if (running != null) {
      running.close();
    }
  }

  private void detachServer() throws Exception {
    try (Connection _ = monitor) {
      monitor = null;
      stopServices();
    }
  }

  @Override
  public void close() throws Exception {
    supervision.close();
    synchronized (this) {
      closed = true;
      detachServer();
    }
  }
}
