package dev.lockstep.postgres.change;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Learns the duration of the long transactions that keep replacing each other on a table. A wait
 * for them would never end, whereas one for an exceptionally long transaction does. Not
 * thread-safe.
 */
public final class RecurringTransactions {

  private static final Duration RESET_INTERVAL = Duration.ofSeconds(30);

  private final int awaitedGenerationCount;

  /** The long transactions that were open when the previous generation ended. */
  private final Set<String> generationIds = new HashSet<>();

  private Duration generationAge = Duration.ZERO;
  private Duration maxEndedAge = Duration.ZERO;
  private int endedGenerationCount;
  private long lastSeenNanos = System.nanoTime();

  /**
   * Transactions count as recurring once {@code awaitedGenerationCount} sets of them have ended.
   */
  public RecurringTransactions(int awaitedGenerationCount) {
    this.awaitedGenerationCount = awaitedGenerationCount;
  }

  public void recordSample(List<LockHolder> clients, long nowNanos) {
    Map<String, Duration> ages = new HashMap<>();
    clients.stream()
        .filter(client -> client.age().compareTo(LockPolicy.LONG_TRANSACTION_AGE) > 0)
        .forEach(client -> ages.put(client.transactionId(), client.age()));
    if (generationIds.retainAll(ages.keySet()) && generationIds.isEmpty()) {
      endedGenerationCount++;
      maxEndedAge = Collections.max(List.of(maxEndedAge, generationAge));
    }
    if (!ages.isEmpty()) {
      if (generationIds.isEmpty()) {
        generationIds.addAll(ages.keySet());
      }
      ages.keySet().retainAll(generationIds);
      generationAge = Collections.max(ages.values());
      lastSeenNanos = nowNanos;
    } else if (nowNanos - lastSeenNanos > RESET_INTERVAL.toNanos()) {
      endedGenerationCount = 0;
      maxEndedAge = Duration.ZERO;
    }
  }

  public boolean isDetected() {
    return endedGenerationCount >= awaitedGenerationCount;
  }

  public boolean includesHolder(LockHolder client) {
    return isDetected() && client.age().compareTo(maxEndedAge.multipliedBy(2)) <= 0;
  }
}
