package dev.lockstep.acceptance.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.repository.Repository;
import dev.lockstep.client.repository.RestorePoints;
import dev.lockstep.client.repository.RestorePoints.Window;
import dev.lockstep.client.repository.ShardArchive;
import dev.lockstep.core.metadata.MetadataStateMachine;
import dev.lockstep.core.model.WalPosition;
import dev.lockstep.core.recovery.BaseBackup;
import dev.lockstep.core.recovery.RestorePoint;
import dev.lockstep.core.recovery.Timeline;
import dev.lockstep.core.recovery.WalRange;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** Uses a repository without a cluster, in a directory and in S3. */
class RepositoryStorageTest {
  private static final long SEGMENT_BYTES = 1000;
  private static final long POINT_MILLIS = 10_000;

  @TempDir static Path directory;
  private static SeaweedServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = new SeaweedServer(directory.resolve("s3"));
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesAnObjectCompletelyOrNotAtAll(boolean usesS3) throws Exception {
    ShardArchive archive = createRepository(formatLocation(usesS3, "objects")).getShard(0);
    byte[] content = createRandomBytes(40 << 20);
    archive.writeBackupData("complete", output -> output.write(content));
    assertThat(readBackup(archive, "complete")).isEqualTo(content);

    assertThatThrownBy(
            () ->
                archive.writeBackupData(
                    "failed",
                    output -> {
                      output.write(content);
                      throw new IOException("the source failed");
                    }))
        .hasMessage("the source failed");
    assertThatThrownBy(() -> readBackup(archive, "failed"))
        .hasMessageEndingWith("objects/shard-0/base/failed.tar.zst does not exist");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsGapsAndExpiresPoints(boolean usesS3) throws Exception {
    Repository repository = createRepository(formatLocation(usesS3, "points"));
    // Point N needs chunk N - 1. The WAL of point 500 is lost, and a backup precedes point 801.
    writeHistory(repository, 1100, 499, List.of(2, 800));
    assertThat(new RestorePoints(repository).listWindows())
        .extracting(window -> formatWindow(window))
        .containsExactly("1-2 gap", "3-499", "500-800 gap", "801-1100");
    assertThat(selectPoint(repository, 499)).isEqualTo(499);
    assertThatThrownBy(() -> selectPoint(repository, 790))
        .hasMessageContainingAll("is in a gap", "lacks the WAL", getTime(499).toString());

    new RestorePoints(repository).expireBefore(getTime(1050));
    assertThat(new RestorePoints(repository).listWindows())
        .extracting(window -> formatWindow(window))
        .containsExactly("1050-1100");
    assertThat(repository.getShard(0).listBackups()).hasSize(1);
    assertThat(repository.getShard(0).readCoverage(1, 0).listChunks(0, Long.MAX_VALUE))
        .hasSize(300);
    repository.verifyChecksums(repository.readPoint(1050 * POINT_MILLIS));
  }

  @Test
  void readsOnePointPerHour() throws Exception {
    Repository repository = createRepository(formatLocation(false, "sampled"));
    writeHistory(repository, 721, -1, List.of(0));
    for (long number = 1; number <= 721; number++) {
      if (number % 360 != 1) {
        Files.writeString(
            directory.resolve("sampled/points/%015d.json.zst".formatted(number * POINT_MILLIS)),
            "unreadable");
      }
    }
    assertThat(new RestorePoints(repository).listWindows())
        .extracting(window -> formatWindow(window))
        .containsExactly("1-721");
    assertThatThrownBy(() -> selectPoint(repository, 100)).hasMessageContaining("is damaged");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesOnlyTheOldRemainsOfKilledNodes(boolean usesS3) throws Exception {
    Repository repository = createRepository(formatLocation(usesS3, "remains"));
    ShardArchive archive = repository.getShard(0);
    String backupId = ShardArchive.createBackupId();
    archive.writeBackupData(backupId, output -> output.write(1));
    archive.deleteUnfinishedBackups(Instant.now().minusSeconds(3600));
    assertThat(readBackup(archive, backupId)).containsExactly(1);
    archive.deleteUnfinishedBackups(Instant.now().plusSeconds(3600));
    assertThatThrownBy(() -> readBackup(archive, backupId)).hasMessageContaining("does not exist");

    byte[] content = createRandomBytes(40 << 20);
    archive.writeBackupData(
        "recent",
        output -> {
          output.write(content);
          // The compression threads can still hold all of the content.
          output.flush();
          repository.deleteUnfinishedWrites(Instant.now().minusSeconds(3600));
        });
    assertThatThrownBy(
            () ->
                archive.writeBackupData(
                    "old",
                    output -> {
                      output.write(content);
                      output.flush();
                      repository.deleteUnfinishedWrites(Instant.now().plusSeconds(3600));
                    }))
        .isInstanceOf(IOException.class);
  }

  @Test
  void continuesADownloadAfterALostConnection() throws Exception {
    byte[] content = createRandomBytes(5 << 20);
    createRepository(server.formatLocation("resumed"))
        .getShard(0)
        .writeBackupData("data", output -> output.write(content));
    AtomicInteger connectionCount = new AtomicInteger();
    try (ServerSocket proxy = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> runProxy(proxy, connectionCount));
      String location = "s3://backups/resumed?endpoint=http://127.0.0.1:" + proxy.getLocalPort();
      assertThat(readBackup(Repository.open(location).getShard(0), "data")).isEqualTo(content);
    }
    assertThat(connectionCount).hasValueGreaterThan(4);
  }

  @Test
  void namesWhatIsWrongWithAnS3Location() throws Exception {
    ShardArchive archive = createRepository(server.formatLocation("damaged")).getShard(0);
    server
        .getClient()
        .putObject(
            request -> request.bucket(SeaweedServer.BUCKET).key("damaged/shard-0/base/1.tar.zst"),
            RequestBody.fromString("not Zstandard"));
    assertThatThrownBy(() -> readBackup(archive, "1"))
        .hasMessageStartingWith("s3://backups/damaged/shard-0/base/1.tar.zst is damaged");
    assertThatThrownBy(() -> createRepository(server.formatLocation("damaged/shard-0")))
        .hasMessageContaining("neither empty nor a repository");
    assertThatThrownBy(
            () -> createRepository(server.formatLocation("x").replace("backups", "missing")))
        .hasMessageContainingAll("s3://missing/x", "bucket");
    for (String location :
        List.of(
            "s3://key:secret@backups/x",
            "s3://backups/x?password=secret",
            "s3://backups/x?endpoint=http://key:secret@127.0.0.1")) {
      assertThatThrownBy(() -> Repository.normalizeLocation(location))
          .hasMessageContaining("without credentials")
          .hasMessageNotContaining("secret");
    }
  }

  /** Closes each connection after 1 MiB of responses. */
  private static void runProxy(ServerSocket proxy, AtomicInteger connectionCount) {
    while (!proxy.isClosed()) {
      try (Socket client = proxy.accept();
          Socket upstream = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        connectionCount.incrementAndGet();
        Thread.startVirtualThread(() -> forwardBytes(client, upstream, Integer.MAX_VALUE));
        forwardBytes(upstream, client, 1 << 20);
      } catch (IOException _) {
        return;
      }
    }
  }

  private static void forwardBytes(Socket source, Socket target, long limit) {
    byte[] buffer = new byte[8192];
    try (source;
        target) {
      for (int count; limit > 0 && (count = source.getInputStream().read(buffer)) > 0; ) {
        target.getOutputStream().write(buffer, 0, count);
        limit -= count;
      }
    } catch (IOException _) {
      // The other direction has closed the sockets.
    }
  }

  private static void writeHistory(
      Repository repository, int pointCount, int lostChunk, List<Integer> backupChunks)
      throws Exception {
    ShardArchive archive = repository.getShard(0);
    archive.writeTimeline(new Timeline(1, SEGMENT_BYTES, Map.of()));
    String metadataId = repository.writeMetadata(0, new MetadataStateMachine().takeSnapshot());
    for (int chunk = 0; chunk < pointCount; chunk++) {
      long startLsn = chunk * SEGMENT_BYTES;
      WalRange wal = new WalRange(1, startLsn, startLsn + SEGMENT_BYTES);
      if (chunk != lostChunk) {
        archive.writeChunk(wal, output -> output.write(0));
      }
      if (backupChunks.contains(chunk)) {
        String backupId = ShardArchive.createBackupId();
        archive.writeBackupData(backupId, output -> output.write(0));
        archive.writeBackup(
            new BaseBackup(backupId, "node", 0, new WalRange(1, startLsn, startLsn + 1), 1, 1));
      }
      repository.writePoint(
          new RestorePoint(
              (chunk + 1) * POINT_MILLIS,
              metadataId,
              Map.of(0, new WalPosition(1, wal.endLsn())),
              Set.of()));
    }
  }

  private static String formatWindow(Window window) {
    return "%d-%d%s"
        .formatted(
            window.startMillis() / POINT_MILLIS,
            window.endMillis() / POINT_MILLIS,
            window.problem() == null ? "" : " gap");
  }

  private static Instant getTime(int pointNumber) {
    return Instant.ofEpochMilli(pointNumber * POINT_MILLIS);
  }

  private static long selectPoint(Repository repository, int pointNumber) throws IOException {
    return new RestorePoints(repository)
            .selectPoint(getTime(pointNumber).plusSeconds(9))
            .timeMillis()
        / POINT_MILLIS;
  }

  private static String formatLocation(boolean usesS3, String name) {
    return usesS3 ? server.formatLocation(name) : directory.resolve(name).toString();
  }

  private static Repository createRepository(String location) throws Exception {
    Repository.initialize(
        location, "cluster", new Repository.Policy(Duration.ofDays(7), Duration.ofDays(1)));
    return Repository.open(location);
  }

  private static byte[] readBackup(ShardArchive archive, String backupId) throws IOException {
    try (InputStream input = archive.openBackupData(backupId)) {
      return input.readAllBytes();
    }
  }

  private static byte[] createRandomBytes(int byteCount) {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    return content;
  }
}
