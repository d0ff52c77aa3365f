package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.common.Json;
import dev.lockstep.core.TypeName;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.metadata.MetadataStateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** The fixtures of each release are a log, and the state that it produced. */
class LogFormatTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats");

  /** This log has every command of format version 1. */
  @Test
  void replaysTheReleasedLogIntoTheReleasedSnapshot() throws IOException {
    assertThat(replayAndCompare(FIXTURES.resolve("v1")).changes())
        .extracting(change -> change.changeId() + " " + change.state())
        .containsExactly(
            "cancelled ABORTED",
            "aborted ABORTED",
            "tombstone ABORTED",
            "committed COMMITTED",
            "voting RUNNING");
  }

  /** This log has a group, a policy, a repack, a move, a retention, a window and a repository. */
  @Test
  void replaysALogOfSnapshotFormatVersion8() throws IOException {
    MetadataSnapshot snapshot = replayAndCompare(FIXTURES.resolve("0.3.0"));

    assertThat(snapshot.changes())
        .extracting(change -> change.changeId() + " " + change.state())
        .contains(
            "repacked COMMITTED",
            "moved COMMITTED",
            "retained COMMITTED",
            "retained.revert RUNNING",
            "windowed RUNNING");
    assertThat(snapshot.changes()).filteredOn(change -> change.plan().group() != null).hasSize(2);
    assertThat(snapshot.catalog().findTable("events").orElseThrow().policy()).isNotNull();
    assertThat(snapshot.repositoryLocation()).endsWith("/repository");
  }

  private static MetadataSnapshot replayAndCompare(Path directory) throws IOException {
    MetadataStateMachine replayed = new MetadataStateMachine();
    long logIndex = 0;
    for (String entry : Files.readAllLines(directory.resolve("metadata-log.jsonl"))) {
      Command command =
          RaftStateMachine.decodeCommand(++logIndex, ByteString.copyFromUtf8("\1" + entry));
      assertThat(replayed.apply(logIndex, command))
          .as(entry)
          .isNotInstanceOf(CommandResult.Rejected.class);
    }
    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(
        Json.fromBytes(
            Files.readAllBytes(directory.resolve("metadata-snapshot.json")),
            MetadataSnapshot.class));

    assertThat(replayed.takeSnapshot()).isEqualTo(restored.takeSnapshot());
    return restored.takeSnapshot();
  }

  @Test
  void everyCommandDeclaresAUniqueTypeName() {
    assertThat(streamRecords(Command.class))
        .allMatch(type -> type.isAnnotationPresent(TypeName.class))
        .extracting(type -> type.getAnnotation(TypeName.class).value())
        .doesNotHaveDuplicates();
  }

  private static Stream<Class<?>> streamRecords(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Stream.of(type.getPermittedSubclasses()).flatMap(LogFormatTest::streamRecords);
  }
}
