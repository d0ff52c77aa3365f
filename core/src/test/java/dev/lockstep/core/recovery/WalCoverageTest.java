package dev.lockstep.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WalCoverageTest {
  /** Term 3 forked from term 1 at LSN 250, and term 4 from term 3 at LSN 400. */
  private static final Timeline TIMELINE = new Timeline(4, 100, Map.of(1L, 250L, 3L, 400L));

  @Test
  void aSegmentBelongsToTheLastTermThatWroteToIt() {
    assertThat(List.of(199L, 200L, 399L, 400L))
        .map(TIMELINE::getSegmentTerm)
        .containsExactly(1L, 3L, 3L, 4L);
  }

  @Test
  void walThatAFailoverDiscardedClosesNoGap() {
    WalCoverage coverage =
        new WalCoverage(
            TIMELINE,
            List.of(
                new WalRange(1, 100, 200),
                new WalRange(1, 200, 290),
                new WalRange(2, 250, 300),
                new WalRange(4, 280, 300),
                new WalRange(4, 300, 400)));
    assertThat(coverage.findGap(100, 250)).isEmpty();
    assertThat(coverage.findGap(100, 400)).contains(new WalRange(4, 250, 280));
    assertThat(coverage.findGap(0, 200)).contains(new WalRange(4, 0, 100));
    assertThat(coverage.findGap(300, 401)).contains(new WalRange(4, 400, 401));
    assertThat(coverage.findLastInterval()).contains(new WalRange(4, 280, 400));
    assertThat(coverage.listChunks(250, 300)).containsExactly(new WalRange(4, 280, 300));
  }

  @Test
  void aBackupCountsOnlyIfItEndedOnTheTimelineBeforeThePoint() {
    BaseBackup early = createBackup(1, 110, 150);
    BaseBackup late = createBackup(3, 300, 350);
    List<BaseBackup> backups =
        List.of(early, createBackup(1, 220, 260), createBackup(2, 230, 240), late);
    WalCoverage coverage = new WalCoverage(TIMELINE, List.of());
    assertThat(coverage.findNewestBackup(backups, 150)).isEmpty();
    assertThat(coverage.findNewestBackup(backups, 350)).contains(early);
    assertThat(coverage.findNewestBackup(backups, 351)).contains(late);
  }

  private static BaseBackup createBackup(long term, long startLsn, long endLsn) {
    return new BaseBackup("backup", "node", 0, new WalRange(term, startLsn, endLsn), 1, 1);
  }
}
