package dev.lockstep.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.bench.load.LedgerCheck.ShardRows;
import dev.lockstep.bench.load.WriteLedger.PartitionSummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerCheckTest {
  private final WriteLedger ledger =
      new WriteLedger(new EventTable("events", 1, 10, 2), LoadShare.ALL);

  @Test
  void sumsTheLeavesOfADay() {
    assertThat(checkSplitDay("events_0_0", "events_0_1")).isEmpty();
  }

  @Test
  void detectsAPartitionThatIsSplitBetweenShards() {
    assertThat(checkSplitDay("events_0", "events_0"))
        .containsExactly("the partition events_0 exists twice");
  }

  private List<String> checkSplitDay(String firstName, String secondName) {
    PartitionSummary remainder = ledger.getSummary(0).addRows(new PartitionSummary(-4, -7));
    return new LedgerCheck(ledger)
        .findViolations(
            List.of(
                createRows(new PartitionSummary(4, 7), firstName),
                createRows(remainder, secondName)),
            1);
  }

  private static ShardRows createRows(PartitionSummary summary, String partitionName) {
    return new ShardRows(List.of(Map.entry(0, summary)), List.of(), List.of(partitionName));
  }
}
