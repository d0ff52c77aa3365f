package dev.lockstep.shard.replica;

import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.ShardPlacement.RequiredStandby;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.shard.primary.Replication;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes commits wait for one particular standby while the other is disconnected, and records that
 * in the metadata. An election then knows a second replica with every acknowledged write.
 *
 * <p>The record is true at all times: it is written after PostgreSQL has excluded the other
 * standby, and cleared before PostgreSQL includes it again. Confined to the primary role's thread.
 */
final class CommitQuorum {
  private static final Logger LOG = LoggerFactory.getLogger(CommitQuorum.class);
  private static final Duration EXCLUSION_DELAY = Duration.ofSeconds(2);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaEnvironment environment;
  private final ShardPlacement placement;
  private final StandbyNames names;
  private final Replication replication;

  private List<String> connectedStandbys = List.of();
  private List<String> settledSlotNames = List.of();
  private long connectedSinceNanos;
  private @Nullable String configuredStandby;
  private RequiredStandby requested = new RequiredStandby(0, null);
  private Future<?> request = CompletableFuture.allOf();

  CommitQuorum(
      ReplicaEnvironment environment,
      ShardPlacement placement,
      StandbyNames names,
      Replication replication) {
    this.names = names;
    this.environment = environment;
    this.placement = placement;
    this.replication = replication;
  }

  /** Takes the next step toward the quorum that suits the connected standbys. */
  void updateQuorum(AdminSession session) throws IOException, SQLException {
    if (placement.listStandbys().size() != 2) {
      return;
    }
    applySlotNames(session);
    List<String> connected = listConnectedStandbys(session);
    if (!connected.equals(connectedStandbys)) {
      connectedStandbys = connected;
      connectedSinceNanos = System.nanoTime();
    }
    String required = configuredStandby;
    if (required == null) {
      if (connected.size() == 1
          && System.nanoTime() - connectedSinceNanos >= EXCLUSION_DELAY.toNanos()) {
        configureServer(connected.getFirst());
      }
    } else if (!connected.stream().allMatch(required::equals)) {
      if (!isRequested(null)) {
        sendRequest(null);
      } else if (request.state() == Future.State.SUCCESS) {
        configureServer(null);
      }
    } else if (!isRequested(required) && isEnforced(required)) {
      sendRequest(required);
    }
  }

  /** Replaces the name of a standby whose node has moved to another host. */
  void applySlotNames(AdminSession session) throws IOException, SQLException {
    List<String> slotNames = names.listSlotNames();
    if (!slotNames.isEmpty() && !slotNames.equals(settledSlotNames)) {
      configureServer(configuredStandby);
      if (dropOtherSlots(session, slotNames)) {
        settledSlotNames = slotNames;
      }
    }
  }

  /** Disconnects the servers of replaced hosts. Returns whether none of them has a slot left. */
  private static boolean dropOtherSlots(AdminSession session, List<String> slotNames)
      throws SQLException {
    return session.queryOne(
        """
        SELECT count(CASE WHEN active THEN pg_terminate_backend(active_pid)
          ELSE pg_drop_replication_slot(slot_name)::text = '' END) = 0
        FROM pg_replication_slots WHERE slot_name ~ '^replica_' AND slot_name <> ALL (?::text[])
        """,
        row -> row.getBoolean(1),
        (Object) slotNames.toArray(String[]::new));
  }

  private boolean isRequested(@Nullable String nodeName) {
    return Objects.equals(requested.nodeName(), nodeName) && request.state() != Future.State.FAILED;
  }

  private void sendRequest(@Nullable String nodeName) {
    requested = new RequiredStandby(requested.sequenceNumber() + 1, nodeName);
    var command =
        new PlacementCommand.RequireStandby(placement.shardId(), placement.term(), requested);
    request =
        CompletableFuture.runAsync(
            () -> environment.cluster().executeCommand(command), Thread::startVirtualThread);
  }

  private void configureServer(@Nullable String required) throws IOException {
    List<String> standbys = required == null ? placement.listStandbys() : List.of(required);
    environment
        .server()
        .reconfigure(PrimaryStarter.buildSettings(environment, names.formatQuorum(standbys)), null);
    configuredStandby = required;
    LOG.info(
        "shard={} term={} commits wait for one of {}",
        placement.shardId(),
        placement.term(),
        standbys);
  }

  /**
   * Returns whether {@code required} has every commit, past and future. A new connection has the
   * setting that every later WAL sender inherits.
   */
  private boolean isEnforced(String required) throws SQLException {
    List<String> standbys = List.of(required);
    try (AdminSession session = new AdminSession(environment.server(), QUERY_TIMEOUT)) {
      return session
              .queryOne("SHOW synchronous_standby_names", row -> row.getString(1))
              .equals(names.formatQuorum(standbys))
          && listConnectedStandbys(session).equals(standbys)
          && replication.confirmReplication(QUERY_TIMEOUT);
    }
  }

  private List<String> listConnectedStandbys(AdminSession session) throws SQLException {
    List<String> slotNames =
        session.callWithConnection(
            connection ->
                Jdbc.queryList(
                    connection,
                    "SELECT application_name FROM pg_stat_replication",
                    row -> row.getString(1)));
    return placement.listStandbys().stream()
        .filter(nodeName -> slotNames.contains(names.getSlotName(nodeName)))
        .toList();
  }
}
