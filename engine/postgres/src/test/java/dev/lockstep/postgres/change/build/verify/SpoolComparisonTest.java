package dev.lockstep.postgres.change.build.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolComparisonTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 3 * SpoolComparison.KEYS_PER_PASS})
  void onlyRowsOfUnwrittenKeysMustBeEqual(int writtenCount, @TempDir Path directory)
      throws Exception {
    Random random = new Random(writtenCount);
    long[] writtenKeys = random.longs(writtenCount).toArray();
    long[] equalRows = random.longs(2 * 10_000).toArray();
    long[] changedRows = new long[2 * writtenCount];
    for (int index = 0; index < writtenCount; index++) {
      changedRows[2 * index] = writtenKeys[index];
    }
    try (HashSpool source = new HashSpool(directory);
        HashSpool target = new HashSpool(directory);
        HashSpool keys = new HashSpool(directory)) {
      SpoolComparison comparison = new SpoolComparison(source, target, keys);
      appendHashes(keys, writtenKeys);
      appendHashes(source, changedRows);
      appendHashes(source, equalRows);
      appendHashes(target, equalRows);
      assertThatCode(comparison::compareRows).doesNotThrowAnyException();

      appendHashes(source, 3, 1);
      appendHashes(target, 3, 2);
      assertThatThrownBy(comparison::compareRows)
          .hasMessageContaining("has 10001 unchanged rows")
          .hasFieldOrPropertyWithValue("SQLState", "XX001");
      assertThat(directory).isEmptyDirectory();
    }
  }

  private static void appendHashes(HashSpool spool, long... hashes) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(hashes.length * Long.BYTES);
    bytes.asLongBuffer().put(hashes);
    spool.appendHashes(bytes);
  }
}
