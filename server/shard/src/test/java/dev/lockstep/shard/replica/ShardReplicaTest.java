package dev.lockstep.shard.replica;

import static dev.lockstep.postgres.change.OpenBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.lockstep.common.Parallel;
import dev.lockstep.core.failover.Election;
import dev.lockstep.core.failover.ReplicaState;
import dev.lockstep.core.failover.ReplicaStatus;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.server.PostgresRole;
import dev.lockstep.postgres.server.PostgresServer;
import dev.lockstep.postgres.server.ReplicationSource;
import dev.lockstep.postgres.server.TemporaryPostgres;
import dev.lockstep.shard.primary.PrimaryContext;
import dev.lockstep.shard.primary.Replication;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardReplicaTest {
  private static final String FIRST = "shard-0";
  private static final String SECOND = "shard-1";
  private static final String THIRD = "shard-2";

  @TempDir Path directory;
  private ReplicaSetFixture shard;
  private final List<FileChannel> openDirectories = new ArrayList<>();

  @BeforeEach
  void startShard() throws Exception {
    shard = new ReplicaSetFixture(directory);
    shard.startNodes(FIRST, SECOND, THIRD);
    executeOnPrimary("CREATE TABLE events (id int)");
    shard.awaitCaughtUp();
  }

  @AfterEach
  void stopShard() throws IOException {
    shard.close();
    for (FileChannel channel : openDirectories) {
      channel.close();
    }
  }

  @Test
  void confirmsReplicationOnlyWhileAStandbyAcknowledges() throws Exception {
    Replication replication = shard.awaitPrimary().replication();
    shard.stopNodes(SECOND, THIRD);
    assertThat(replication.confirmReplication(Duration.ofSeconds(1))).isFalse();
    assertThat(replication.getStandbyLagBytes()).isEqualTo(Long.MAX_VALUE);

    shard.startNodes(THIRD);
    assertThat(replication.confirmReplication(ReplicaSetFixture.TIMEOUT)).isTrue();
    assertThat(replication.getStandbyLagBytes()).isLessThan(Long.MAX_VALUE);
  }

  @Test
  void abstainsAfterItsCommitsDidNotReplicate() throws Exception {
    shard.stopNodes(SECOND, THIRD);
    shard.awaitPrimary().replication().confirmReplication(Duration.ofMillis(1));
    shard.awaitStatus(
        FIRST, status -> status.commitDelayMillis() >= Election.ABSTAINING_COMMIT_DELAY_MILLIS);

    shard.startElection();

    ReplicaStatus voter =
        shard.awaitStatus(
            FIRST, status -> status.problem() != null || status.state() == ReplicaState.DETACHED);
    assertThat(voter.problem()).contains("its commits did not replicate, so it abstains");
  }

  @Test
  void resignsOnlyWhenNoStandbyLags() throws Exception {
    executeAsAdmin(SECOND, "SELECT pg_wal_replay_pause()");
    await()
        .atMost(ReplicaSetFixture.TIMEOUT)
        .during(Duration.ofSeconds(4))
        .until(() -> shard.requestResignation(FIRST) == ReplicaState.PRIMARY);

    executeAsAdmin(SECOND, "SELECT pg_wal_replay_resume()");

    await()
        .atMost(ReplicaSetFixture.TIMEOUT)
        .until(() -> shard.requestResignation(FIRST) == ReplicaState.RESIGNED);
  }

  @Test
  void servesAgainIfTheQuorumIsLostAfterAResignation() {
    await()
        .atMost(ReplicaSetFixture.TIMEOUT)
        .until(() -> shard.requestResignation(FIRST) == ReplicaState.RESIGNED);
    List.of(FIRST, SECOND, THIRD).forEach(shard::isolateAgent);

    expectFailure(
        "protocol-8: a quorum loss after the primary has resigned stops the shard",
        ConditionTimeoutException.class,
        () -> await().atMost(Duration.ofSeconds(10)).until(shard.getServer(FIRST)::isRunning));
  }

  @Test
  void rewindsAPrimaryThatFailedFarFromItsCheckpoint() throws Exception {
    Object inode = readDataInode(FIRST);
    executeAsAdmin(FIRST, "SELECT pg_switch_wal(); CHECKPOINT");
    commitLocally(FIRST, "SELECT pg_logical_emit_message(true, '', repeat('x', 10 << 20))");
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertAllReplicasContain(1);
    executeAsAdmin(SECOND, "CHECKPOINT");
    executeAsAdmin(THIRD, "CHECKPOINT");
    shard.isolateAgent(FIRST);
    String successor = shard.runElection().orElseThrow();
    commitLocally(FIRST, "INSERT INTO events VALUES (-1)");
    executeOnPrimary("INSERT INTO events VALUES (2)");
    executeAsAdmin(successor, "CHECKPOINT");

    shard.reconnectAgent(FIRST);

    assertAllReplicasContain(1, 2);
    assertThat(readDataInode(FIRST)).isEqualTo(inode);
  }

  @Test
  void electsTheRestartedStandbyThatHoldsAnAcknowledgedWrite() throws Exception {
    shard.stopNodes(SECOND);
    try (Connection connection =
        shard.getServer(THIRD).getLogin(PostgresRole.ADMIN).openConnection()) {
      Jdbc.execute(connection, "SELECT pg_wal_replay_pause()");
    }
    executeOnPrimary("INSERT INTO events VALUES (1)");
    shard.stopNodes(FIRST, THIRD);
    shard.startNodes(SECOND, THIRD);

    assertThat(shard.runElection()).contains(THIRD);
    shard.startNodes(FIRST);
    assertAllReplicasContain(1);
  }

  @Test
  void electsNobodyWhileTheOnlyHolderOfARolledBackWriteIsDown() throws Exception {
    shard.stopNodes(SECOND, THIRD);
    Path disk = directory.resolve(SECOND);
    Path backup = directory.resolve("backup");
    assertThat(new ProcessBuilder("cp", "-a", disk.toString(), backup.toString()).start().waitFor())
        .isZero();
    shard.startNodes(SECOND);
    executeOnPrimary("INSERT INTO events VALUES (1)");
    shard.stopNodes(FIRST, SECOND);
    Files.move(disk, directory.resolve("lost"));
    Files.move(backup, disk);

    shard.startNodes(SECOND, THIRD);
    assertThat(shard.runElection()).isEmpty();

    shard.startNodes(FIRST);
    assertThat(shard.runElection()).contains(FIRST);
    assertAllReplicasContain(1);
  }

  @Test
  void discardsTheUnreplicatedCommitOfAnAbandonedPromotion() throws Exception {
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertAllReplicasContain(1);
    shard.stopNodes(FIRST);
    String abandoned = shard.runElection().orElseThrow();
    String other = abandoned.equals(SECOND) ? THIRD : SECOND;
    shard.stopNodes(other);
    shard.awaitStatus(abandoned, status -> status.commitDelayMillis() > 0);
    commitLocally(abandoned, "INSERT INTO events VALUES (-1)");
    shard.stopNodes(abandoned);

    shard.startNodes(FIRST, other);
    assertThat(shard.runElection()).isPresent();
    executeOnPrimary("INSERT INTO events VALUES (2)");
    shard.startNodes(abandoned);
    assertAllReplicasContain(1, 2);
  }

  @Test
  void electsNobodyAfterTwoHostsRestartedUntilTheThirdAnswers() throws Exception {
    executeOnPrimary("INSERT INTO events VALUES (1)");
    shard.stopNodes(FIRST);
    shard.restartHosts(SECOND, THIRD);
    assertThat(shard.runElection()).isEmpty();

    Files.move(directory.resolve(FIRST), directory.resolve("lost"));
    shard.startNodes(FIRST);
    assertThat(shard.runElection()).isPresent();
    assertAllReplicasContain(1);
  }

  @Test
  void survivesARestartOfThePrimaryHostWhileAStandbyIsDown() throws Exception {
    shard.stopNodes(THIRD);
    await()
        .atMost(ReplicaSetFixture.TIMEOUT)
        .until(() -> shard.getPlacement().hasReceivedEveryWrite(SECOND));
    shard.stopNodes(SECOND);
    shard.startNodes(THIRD);
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertThat(shard.getPlacement().hasReceivedEveryWrite(SECOND)).isFalse();
    await()
        .atMost(ReplicaSetFixture.TIMEOUT)
        .until(() -> shard.getPlacement().hasReceivedEveryWrite(THIRD));

    shard.restartHosts(FIRST);

    assertThat(shard.runElection()).isPresent();
    shard.startNodes(SECOND);
    assertAllReplicasContain(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void followsAPromotionThatDiscardsARecordAcrossSegments(boolean restartsStandbys)
      throws Exception {
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertAllReplicasContain(1);
    List<Object> inodes = List.of(readDataInode(SECOND), readDataInode(THIRD));
    replicateIncompleteRecord();
    shard.stopNodes(FIRST);
    if (restartsStandbys) {
      shard.stopNodes(SECOND, THIRD);
      shard.startNodes(SECOND, THIRD);
    }

    assertThat(shard.runElection()).isPresent();
    executeOnPrimary("INSERT INTO events VALUES (2)");

    shard.startNodes(FIRST);
    assertAllReplicasContain(1, 2);
    assertThat(List.of(readDataInode(SECOND), readDataInode(THIRD))).isEqualTo(inodes);
    for (String nodeName : List.of(SECOND, THIRD)) {
      assertThat(directory.resolve(nodeName, "postgres.log")).content().doesNotContain("PANIC");
    }
  }

  /** Without a commit or the WAL writer, PostgreSQL flushes only the segments that it completes. */
  private void replicateIncompleteRecord() throws Exception {
    try (Connection admin = shard.getServer(FIRST).getLogin(PostgresRole.ADMIN).openConnection()) {
      admin.setAutoCommit(false);
      Jdbc.execute(admin, "LOCK lockstep_replication.heartbeat IN SHARE MODE");
      String pid =
          Jdbc.queryOne(
              admin,
              "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'",
              row -> row.getString(1));
      assertThat(new ProcessBuilder("sh", "-c", "kill -s STOP " + pid).start().waitFor()).isZero();
      Jdbc.execute(
          admin,
          """
          SELECT count(pg_logical_emit_message(false, '', repeat('x', 20000)))
          FROM pg_control_init(), generate_series(
            0, pg_size_bytes(current_setting('wal_buffers')) + bytes_per_wal_segment, 20000)
          """);
      String sql = "SELECT min(flush_lsn) = pg_current_wal_flush_lsn() FROM pg_stat_replication";
      await()
          .atMost(ReplicaSetFixture.TIMEOUT)
          .until(() -> Jdbc.queryOne(admin, sql, row -> row.getBoolean(1)));
    }
  }

  @Test
  void repeatsAStandbyQueryThatConflictsWithRecovery() throws Exception {
    assertAllReplicasContain();
    try (AdminSession session = new AdminSession(shard.getServer(SECOND), Duration.ZERO);
        AdminSession observer = new AdminSession(shard.getServer(SECOND), Duration.ZERO)) {
      String sql = "SELECT count(*), pg_sleep(60 * (1 - count(*))) FROM public.events";
      FutureTask<Long> rowCount =
          new FutureTask<>(() -> session.queryOne(sql, row -> row.getLong(1)));
      Thread.startVirtualThread(rowCount);
      String isSleeping = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
      await()
          .atMost(ReplicaSetFixture.TIMEOUT)
          .until(() -> observer.queryOne(isSleeping, row -> row.getBoolean(1)));

      executeOnPrimary("BEGIN; LOCK events; INSERT INTO events VALUES (1); COMMIT");

      assertThat(rowCount.get()).isOne();
    }
  }

  @Test
  void rewindsADivergedPrimaryWithoutCloning() throws Exception {
    shard.stopNodes(SECOND, THIRD);
    commitLocally(FIRST, "INSERT INTO events VALUES (-1)");
    shard.stopNodes(FIRST);
    Object inode = readDataInode(FIRST);
    shard.startNodes(SECOND, THIRD);
    assertThat(shard.runElection()).isPresent();
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertRewindFailsToConnect(shard.getServer(FIRST));
    shard.refuseRebuilds(5);

    shard.startNodes(FIRST);
    assertAllReplicasContain(1);
    assertThat(readDataInode(FIRST)).isEqualTo(inode);
  }

  @Test
  void clonesADivergedPrimaryWhoseRewindFails() throws Exception {
    shard.stopNodes(SECOND, THIRD);
    commitLocally(FIRST, "INSERT INTO events VALUES (-1)");
    shard.stopNodes(FIRST);
    Object inode = readDataInode(FIRST);
    shard.startNodes(SECOND, THIRD);
    String elected = shard.runElection().orElseThrow();
    executeOnPrimary("INSERT INTO events VALUES (1)");
    // pg_rewind fails on a path that has different file types in its source and its target.
    Files.createFile(shard.getServer(elected).getDataDirectory().resolve("conflict"));
    Files.createDirectory(shard.getServer(FIRST).getDataDirectory().resolve("conflict"));

    shard.startNodes(FIRST);

    assertAllReplicasContain(1);
    assertThat(readDataInode(FIRST)).isNotEqualTo(inode);
  }

  /** The source has the port of {@code stopped} itself, on which nothing listens. */
  private static void assertRewindFailsToConnect(PostgresServer stopped) {
    var source =
        new ReplicationSource("127.0.0.1", stopped.getLogin(PostgresRole.ADMIN).port(), "unused");
    assertThatIOException()
        .isThrownBy(() -> stopped.getRebuilder().rewindData(source, 1, Map.of()))
        .withMessageContaining("Connection refused");
  }

  @Test
  @Timeout(300)
  void rewindsADivergedPrimaryWhoseSuccessorRecycledTheRedoSegment() throws Exception {
    String redoSegment = runCheckpointAcrossSegments();
    executeOnPrimary("INSERT INTO events VALUES (1)");
    assertAllReplicasContain(1);
    shard.stopNodes(SECOND, THIRD);
    commitLocally(FIRST, "INSERT INTO events VALUES (-1)");
    shard.stopNodes(FIRST);
    Object inode = readDataInode(FIRST);
    shard.startNodes(SECOND, THIRD);
    String elected = shard.runElection().orElseThrow();
    executeOnPrimary("CHECKPOINT");
    Files.deleteIfExists(
        shard.getServer(elected).getDataDirectory().resolve("pg_wal", redoSegment));

    shard.startNodes(FIRST);

    assertAllReplicasContain(1);
    assertThat(readDataInode(FIRST)).isEqualTo(inode);
  }

  /** Returns the segment of the redo point of a checkpoint whose record is in a later segment. */
  private String runCheckpointAcrossSegments() throws Exception {
    var admin = shard.getServer(FIRST).getLogin(PostgresRole.ADMIN);
    String switchSegments =
        "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal(), pg_sleep(0.005) FROM"
            + " generate_series(1, 3)";
    try (Connection first = admin.openConnection();
        Connection second = admin.openConnection()) {
      Optional<String> segment = Optional.empty();
      while (segment.isEmpty()) {
        Parallel.forEach(
            List.of(true, false),
            isFirst ->
                Jdbc.execute(isFirst ? first : second, isFirst ? "CHECKPOINT" : switchSegments));
        segment =
            Jdbc.queryOptional(
                first,
                "SELECT redo_wal_file FROM pg_control_checkpoint() WHERE redo_wal_file <>"
                    + " pg_walfile_name(checkpoint_lsn)",
                row -> row.getString(1));
      }
      return segment.get();
    }
  }

  @Test
  void clonesAStandbyThatExceededTheWalRetentionLimit() throws Exception {
    shard.stopNodes(THIRD);
    Object inode = readDataInode(THIRD);
    executeOnPrimary(
        "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)");
    executeOnPrimary("INSERT INTO events VALUES (1)");
    executeOnPrimary("CHECKPOINT");

    shard.startNodes(THIRD);
    assertAllReplicasContain(1);
    assertThat(readDataInode(THIRD)).isNotEqualTo(inode);
  }

  @Test
  void deposedPrimaryCannotReplicateACommit() throws Exception {
    PrimaryContext deposed = shard.awaitPrimary();
    shard.isolateAgent(FIRST);
    assertThat(shard.runElection()).isPresent();
    executeOnPrimary("INSERT INTO events VALUES (1)");

    assertThat(shard.getServer(FIRST).isRunning()).isTrue();
    assertThat(deposed.replication().confirmReplication(Duration.ofSeconds(2))).isFalse();
  }

  @Test
  void restartsAPrimaryAndAStandbyThatRefuseNewConnections() throws Exception {
    executeOnPrimary("INSERT INTO events VALUES (1)");
    Path pidFile = shard.getServer(SECOND).getDataDirectory().resolve("postmaster.pid");
    ProcessHandle standby =
        ProcessHandle.of(Long.parseLong(Files.readAllLines(pidFile).getFirst())).orElseThrow();
    deleteSegmentFiles(FIRST);
    deleteSegmentFiles(SECOND);

    ReplicaStatus resigned =
        shard.awaitStatus(FIRST, status -> status.state() == ReplicaState.RESIGNED);
    assertThat(resigned.problem()).contains("refuses new connections", "58P01");
    // An election would stop this standby too, so it starts only afterwards.
    await().atMost(ReplicaSetFixture.TIMEOUT).until(() -> !standby.isAlive());

    assertThat(shard.runElection()).isPresent();
    executeOnPrimary("INSERT INTO events VALUES (2)");
    assertAllReplicasContain(1, 2);
  }

  private void deleteSegmentFiles(String nodeName) throws Exception {
    try (Connection admin =
        shard.getServer(nodeName).getLogin(PostgresRole.ADMIN).openConnection()) {
      for (Path file : TemporaryPostgres.listSegmentFiles(admin)) {
        Files.delete(file);
      }
    }
  }

  /** Keeps the directory open, so that a clone cannot reuse its inode number. */
  private Object readDataInode(String nodeName) throws IOException {
    Path data = shard.getServer(nodeName).getDataDirectory();
    openDirectories.add(FileChannel.open(data));
    return Files.getAttribute(data, "unix:ino");
  }

  private void executeOnPrimary(String sql) throws SQLException {
    try (Connection connection = shard.awaitPrimary().agentLogin().openConnection()) {
      Jdbc.execute(connection, sql);
    }
  }

  private void commitLocally(String nodeName, String sql) throws SQLException {
    try (Connection connection =
        shard.getServer(nodeName).getLogin(PostgresRole.AGENT).openConnection()) {
      Jdbc.execute(connection, "SET synchronous_commit = local; " + sql);
    }
  }

  private void assertAllReplicasContain(Integer... expectedIds) {
    shard.awaitCaughtUp();
    for (String nodeName : List.of(FIRST, SECOND, THIRD)) {
      await()
          .atMost(ReplicaSetFixture.TIMEOUT)
          .untilAsserted(
              () -> {
                try (Connection connection =
                    shard.getServer(nodeName).getLogin(PostgresRole.AGENT).openConnection()) {
                  assertThat(Jdbc.queryList(connection, "TABLE events", row -> row.getInt(1)))
                      .as(nodeName)
                      .containsExactlyInAnyOrder(expectedIds);
                }
              });
    }
  }

  private void executeAsAdmin(String nodeName, String sql) throws SQLException {
    try (Connection admin =
        shard.getServer(nodeName).getLogin(PostgresRole.ADMIN).openConnection()) {
      Jdbc.execute(admin, sql);
    }
  }
}
