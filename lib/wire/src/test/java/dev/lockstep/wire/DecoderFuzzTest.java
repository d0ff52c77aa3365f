package dev.lockstep.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DecoderFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("lockstep.fuzz.seeds", 20_000);

  private record Sample(Message message, Consumer<Message> decoder) {}

  private static final List<Sample> SAMPLES =
      List.of(
          new Sample(
              DataRows.encodeValues(Arrays.asList("é".getBytes(UTF_8), null, new byte[0])),
              DataRows::decodeValues),
          new Sample(
              Field.encodeRowDescription(List.of(new Field("größe", 1, 2, 23, 4, -1, true))),
              Field::decodeRowDescription),
          new Sample(
              new PostgresException("23505", "duplicate key").toMessage(BackendType.ERROR_RESPONSE),
              PostgresException::decode),
          new Sample(
              Message.encode(FrontendType.BIND, new Formats(List.of(true, false))::encode),
              message -> Formats.decode(message.openPayload())));

  @Test
  void decodesOrRejectsEveryMutatedMessage() {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      for (Sample sample : SAMPLES) {
        try {
          sample
              .decoder()
              .accept(
                  new Message(
                      sample.message().type(), mutateBytes(sample.message().body(), random)));
          outcomes.add("decoded");
        } catch (PostgresException error) {
          outcomes.add(error.getSqlState());
        } catch (RuntimeException failure) {
          throw new AssertionError("seed " + seed, failure);
        }
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder("decoded", "08P01", "22021", "22023");
  }

  @Test
  void framesMessagesHoweverTheStreamIsFragmented() throws IOException {
    for (int seed = 0; seed < SEED_COUNT / 100; seed++) {
      Random random = new Random(seed);
      List<byte[]> bodies =
          Stream.generate(() -> new byte[random.nextInt(1 << random.nextInt(19))])
              .limit(20)
              .toList();
      PayloadWriter stream = new PayloadWriter(1);
      for (byte[] body : bodies) {
        random.nextBytes(body);
        stream.writeMessage(new Message(BackendType.DATA_ROW, body));
      }
      MessageReader reader = openFragmentedReader(stream.toByteArray(), random);
      for (byte[] expected : bodies) {
        PayloadWriter actual = new PayloadWriter(1);
        if (random.nextInt(3) == 0) {
          reader.skipMessage();
          continue;
        } else if (random.nextBoolean()) {
          reader.readChunks(actual::writeBytes);
        } else {
          actual.writeBytes(reader.readMessage().body());
        }
        assertThat(actual.toByteArray()).as("seed %d", seed).isEqualTo(expected);
      }
      assertThatThrownBy(reader::peekType).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void endsEveryMutatedStreamWithAnIoException() {
    PayloadWriter stream = new PayloadWriter(1);
    SAMPLES.forEach(sample -> stream.writeMessage(sample.message()));
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      MessageReader reader =
          openFragmentedReader(mutateBytes(stream.toByteArray(), random), random);
      assertThatThrownBy(() -> readUntilFailure(reader))
          .as("seed %d", seed)
          .isInstanceOfAny(EOFException.class, ProtocolException.class);
    }
  }

  private static void readUntilFailure(MessageReader reader) throws IOException {
    while (true) {
      if (reader.peekBodyLength() > 1024) {
        reader.skipMessage();
      } else {
        reader.readMessage();
      }
    }
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    int[] values = {0, 1, 0x7f, 0x80, 0xff, random.nextInt()};
    for (int count = random.nextInt(5); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] = (byte) values[random.nextInt(values.length)];
    }
    return random.nextInt(3) == 0 ? Arrays.copyOf(bytes, random.nextInt(2 * bytes.length)) : bytes;
  }

  private static MessageReader openFragmentedReader(byte[] bytes, Random random) {
    return new MessageReader(
        new FilterInputStream(new ByteArrayInputStream(bytes)) {
          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            return super.read(target, offset, Math.min(length, 1 << random.nextInt(15)));
          }
        });
  }
}
