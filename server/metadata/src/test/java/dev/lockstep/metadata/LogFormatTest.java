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

/**
 * The fixtures are a log with every command of format version 1, and the state that it produced.
 */
class LogFormatTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats/v1");

  @Test
  void replaysTheReleasedLogIntoTheReleasedSnapshot() throws IOException {
    MetadataStateMachine replayed = new MetadataStateMachine();
    long logIndex = 0;
    for (String entry : Files.readAllLines(FIXTURES.resolve("metadata-log.jsonl"))) {
      Command command =
          RaftStateMachine.decodeCommand(++logIndex, ByteString.copyFromUtf8("\1" + entry));
      assertThat(replayed.apply(logIndex, command))
          .as(entry)
          .isNotInstanceOf(CommandResult.Rejected.class);
    }
    MetadataStateMachine restored = new MetadataStateMachine();
    restored.restoreSnapshot(
        Json.fromBytes(
            Files.readAllBytes(FIXTURES.resolve("metadata-snapshot.json")),
            MetadataSnapshot.class));

    assertThat(replayed.takeSnapshot()).isEqualTo(restored.takeSnapshot());
    assertThat(restored.takeSnapshot().changes())
        .extracting(change -> change.changeId() + " " + change.state())
        .containsExactly(
            "cancelled ABORTED",
            "aborted ABORTED",
            "tombstone ABORTED",
            "committed COMMITTED",
            "voting RUNNING");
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
