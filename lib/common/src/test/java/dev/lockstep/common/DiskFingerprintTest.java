package dev.lockstep.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lockstep.common.DiskFingerprint.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFingerprintTest {
  /** The sleep exceeds the granularity of file times. */
  private static final String APPEND_RECORD = "echo record >> data/log/segment; sleep 0.02";

  private final String clusterId = UUID.randomUUID().toString();
  @TempDir Path directory;

  @AfterEach
  void deleteFingerprints() throws Exception {
    runScript("rm -rf " + DiskFingerprint.getDirectory(clusterId));
  }

  @Test
  void verifiesARestartedReplicaUntilTheHostRestarts() throws Exception {
    createReplica();
    runScript(APPEND_RECORD);
    assertThat(verifyDisk()).isEqualTo(Verdict.UNCHANGED);

    deleteFingerprints();
    assertThat(verifyDisk()).isEqualTo(Verdict.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r data; mv backup data",
        "rm -r data; cp -a backup data",
        "cp -rT backup data",
        "tar -C backup -c . | tar -C data -x",
        "cp -a backup/log/segment data/log/segment"
      })
  void detectsARestoreOfFiles(String restoreScript) throws Exception {
    createReplica();
    runScript("cp -a data backup; " + APPEND_RECORD + "; " + restoreScript);
    assertThat(verifyDisk()).isEqualTo(Verdict.REPLACED);

    runScript(APPEND_RECORD);
    assertThat(verifyDisk()).isEqualTo(Verdict.REPLACED);
  }

  @Test
  void rejectsTheOriginalFilesAfterACopyWasInUse() throws Exception {
    createReplica();
    runScript("mv data original; cp -a original data");
    verifyDisk();
    runScript(APPEND_RECORD + "; rm -r data; mv original data");

    assertThat(verifyDisk()).isEqualTo(Verdict.REPLACED);
  }

  @Test
  void doesNotVerifyARestoredBlockDevice() throws Exception {
    assumeTrue(
        startScript("mkdir data; mkfs.ext4 -q image 8M; mount -o loop,sync image data").waitFor()
            == 0,
        "requires the privilege to mount a loop device");
    try {
      createReplica();
      runScript("cp image snapshot; " + APPEND_RECORD);
      assertThat(verifyDisk()).isEqualTo(Verdict.UNCHANGED);

      runScript("umount data; cp snapshot image; mount -o loop image data");
      assertThat(verifyDisk()).isEqualTo(Verdict.UNKNOWN);
    } finally {
      runScript("umount data");
    }
  }

  private void createReplica() throws Exception {
    runScript("mkdir -p data/log; echo 1 > data/marker; " + APPEND_RECORD);
    createFingerprint().storeFingerprint();
  }

  private Verdict verifyDisk() throws Exception {
    return createFingerprint().verifyDisk(List.of(directory.resolve("data/log/segment")));
  }

  private DiskFingerprint createFingerprint() {
    return new DiskFingerprint(clusterId, "replica", directory.resolve("data/marker"));
  }

  private void runScript(String script) throws Exception {
    assertThat(startScript(script).waitFor()).as(script).isZero();
  }

  private Process startScript(String script) throws Exception {
    return new ProcessBuilder("sh", "-ec", script).directory(directory.toFile()).start();
  }
}
