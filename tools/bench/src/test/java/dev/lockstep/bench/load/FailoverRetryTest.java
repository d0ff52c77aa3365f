package dev.lockstep.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailoverRetryTest {
  private final List<Boolean> attempts = new ArrayList<>();

  @Test
  void workIsRepeatedThroughEachStepOfAFailover() throws Exception {
    FailoverRetry.executeWork(
        isRepeated -> {
          attempts.add(isRepeated);
          switch (attempts.size()) {
            case 1 -> throw new IOException(new SQLException("connection lost", "08006"));
            case 2 -> throw new IllegalStateException("shard 0 has no primary");
            case 3 -> throw new SQLException("read-only transaction", "25006");
            default -> {}
          }
        });
    assertThat(attempts).containsExactly(false, true, true, true);
  }

  @Test
  void permanentFailureEndsTheWork() {
    assertThatThrownBy(
            () ->
                FailoverRetry.executeWork(
                    isRepeated -> {
                      attempts.add(isRepeated);
                      throw new SQLException("duplicate key", "23505");
                    }))
        .hasMessage("duplicate key");
    assertThat(attempts).hasSize(1);
  }
}
