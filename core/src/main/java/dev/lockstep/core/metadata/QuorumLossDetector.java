package dev.lockstep.core.metadata;

import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangePhase;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the votes that were open while a replica applied no entry, or when it started. Not
 * thread-safe.
 */
final class QuorumLossDetector {
  /** A quorum commits a tick every 400 ms. */
  private static final long MIN_LOSS_MILLIS = 1_500;

  /** Covers the replay of the log and the commit of the first tick after a loss. */
  private static final long REPORT_MILLIS = 5_000;

  private final Set<String> interruptedChangeIds = new TreeSet<>();
  private List<String> votingChangeIds = List.of();
  private long position = -1;
  private long advancedAtMillis;
  private long lostAtMillis;

  void observeView(CoordinatorView view, long nowMillis) {
    if (position < 0 || nowMillis - advancedAtMillis >= MIN_LOSS_MILLIS) {
      lostAtMillis = nowMillis;
      interruptedChangeIds.addAll(votingChangeIds);
    }
    if (view.position() != position) {
      position = view.position();
      advancedAtMillis = nowMillis;
    }
    votingChangeIds =
        view.changes().stream()
            .map(ActiveChange::change)
            .filter(change -> change.phase() == ChangePhase.VOTING)
            .map(Change::changeId)
            .toList();
    if (nowMillis - lostAtMillis < REPORT_MILLIS) {
      interruptedChangeIds.addAll(votingChangeIds);
    } else {
      interruptedChangeIds.clear();
    }
  }

  List<String> listInterruptedChangeIds() {
    return List.copyOf(interruptedChangeIds);
  }
}
