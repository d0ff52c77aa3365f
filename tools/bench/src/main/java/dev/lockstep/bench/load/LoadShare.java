package dev.lockstep.bench.load;

/** The part of the traffic that one of {@code hostCount} load hosts sends. */
public record LoadShare(int hostIndex, int hostCount) {
  static final LoadShare ALL = new LoadShare(0, 1);

  public LoadShare {
    if (hostIndex < 0 || hostIndex >= hostCount) {
      throw new IllegalArgumentException(
          "the load host index %d is not in [0, %d)".formatted(hostIndex, hostCount));
    }
  }

  /** Returns this host's part of {@code total}. The parts of all hosts add up to it. */
  int divideTotal(int total) {
    return (total + hostIndex) / hostCount;
  }
}
