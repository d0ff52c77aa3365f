package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NonBlockingOutputStreamTest {
  @Test
  void writeReturnsAfterTheOutputHasReceivedIt() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    new NonBlockingOutputStream(output, Duration.ofMinutes(1)).write(new byte[] {1, 2, 3}, 1, 2);

    assertThat(output.toByteArray()).containsExactly(2, 3);
  }

  @Test
  void writesToAFullPipeReturnAndArriveInOrder() throws IOException {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source();
        var sink = pipe.sink()) {
      var stream =
          new NonBlockingOutputStream(Channels.newOutputStream(sink), Duration.ofMillis(100));
      byte[] filler = new byte[4 << 20];
      stream.write(filler);
      for (int index = 0; index < 20_000; index++) {
        stream.write(index);
      }

      var input = Channels.newInputStream(source);
      assertThat(input.readNBytes(filler.length)).hasSameSizeAs(filler);
      assertThat(input.readNBytes(3)).containsExactly(0, 1, 2);
    }
  }
}
