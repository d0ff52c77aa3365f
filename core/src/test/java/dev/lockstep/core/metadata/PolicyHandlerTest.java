package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static dev.lockstep.core.metadata.MetadataFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Partition;
import dev.lockstep.core.model.PartitionPolicy;
import dev.lockstep.core.model.ProtocolTimeouts;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.policy.HostRanking;
import dev.lockstep.core.policy.NewRange;
import dev.lockstep.core.policy.PolicyPlanner;
import dev.lockstep.core.policy.TableRange;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PolicyHandlerTest {
  private static final int RANGE_COUNT = 40;
  private static final long TEN_YEARS = 3_650;
  private final MetadataFixture metadata = new MetadataFixture();

  @BeforeEach
  void createRanges() {
    metadata.apply(
        new CatalogCommand.CreatePartitions(
            "ranges",
            TABLE_ID,
            IntStream.range(0, RANGE_COUNT)
                .mapToObj(day -> new CatalogCommand.NewPartition("day" + day, day, day + 1L, null))
                .toList()));
  }

  @Test
  void aClockThatJumpsByYearsExpiresOnlyAsManyRangesAsWerePremade() {
    PartitionPolicy policy = setPolicy(36, 10);

    assertThat(PolicyPlanner.listExpiredRanges(metadata.getTable(), policy, 36)).isEmpty();
    assertThat(dropAllowedRanges(TEN_YEARS)).isEqualTo(4);
  }

  @Test
  void onlyLeaseRenewalsRefillTheBudget() {
    setPolicy(0, 2);
    assertThat(dropAllowedRanges(TEN_YEARS)).isEqualTo(2);
    metadata.assertRejected(createStart(2 * TEN_YEARS), RejectionCode.INVALID_STATE);
    setPolicy(0, 2);
    assertThat(dropAllowedRanges(TEN_YEARS)).isZero();

    long renewalsPerDrop = 43_200_000 / ProtocolTimeouts.LEASE_RENEWAL_INTERVAL_MILLIS;
    metadata.apply(new LeaseCommand.RenewLease(1, renewalsPerDrop - 1, List.of()));
    assertThat(dropAllowedRanges(TEN_YEARS)).isZero();
    metadata.apply(new LeaseCommand.RenewLease(1, renewalsPerDrop, List.of()));
    assertThat(dropAllowedRanges(TEN_YEARS)).isEqualTo(1);
    metadata.apply(new LeaseCommand.RenewLease(1, 100 * renewalsPerDrop, List.of()));
    assertThat(dropAllowedRanges(TEN_YEARS)).isEqualTo(2);
  }

  @Test
  void rejectsADropAfterAVoteASwapOrATakeover() {
    setPolicy(0, 10);
    metadata.apply(createStart(TEN_YEARS));
    PolicyCommand beforeSwap = createFinish();
    metadata.startVote("a");
    metadata.assertRejected(beforeSwap, RejectionCode.VOTE_OPEN);
    metadata.apply(new CoordinatorCommand.DecideCommit(1, "a", SHARD_IDS, 0, 0));
    metadata.assertRejected(beforeSwap, RejectionCode.INVALID_STATE);

    PolicyCommand beforeTakeover = createFinish();
    metadata.acquireLease("coordinator-1");
    metadata.assertRejected(beforeTakeover, RejectionCode.STALE_EPOCH);
    assertThat(metadata.apply(createFinish())).isInstanceOf(CommandResult.Accepted.class);
  }

  @Test
  void aRestoreKeepsThePolicyAndSuspendsItsDrops() {
    PartitionPolicy policy = setPolicy(0, 10);
    metadata.apply(createStart(TEN_YEARS));

    metadata.machine.restoreSnapshot(
        RestorePointRules.buildRestoredSnapshot(
            RestorePointRules.removeTransientState(metadata.machine.takeSnapshot()),
            Map.of(),
            new MetadataFixture().machine.takeSnapshot(),
            "id",
            0));

    assertThat(metadata.getTable().policy().policy()).isEqualTo(policy);
    assertThat(metadata.getTable().policy().expiry()).isNull();
    assertThat(dropAllowedRanges(TEN_YEARS)).isZero();
    setPolicy(0, 10);
    assertThat(dropAllowedRanges(TEN_YEARS)).isEqualTo(9);
  }

  @Test
  void placesARangeOnTheLargestHostsThatAnswerAndHaveSpace() {
    setPolicy(0, 10);
    var small = new HostRanking.Host(2, 0.9, 0);
    var large = new HostRanking.Host(8, 0.3, 0);
    var full = new HostRanking.Host(8, 0.1, 0);

    assertThat(placeRange(Map.of("shard-0", small, "shard-1", small, "shard-2", large)))
        .isEqualTo(2);
    assertThat(placeRange(Map.of("shard-0", small, "shard-1", small, "shard-2", large)))
        .isEqualTo(2);
    assertThat(placeRange(Map.of("shard-0", small, "shard-1", large, "shard-2", large)))
        .isEqualTo(1);
    assertThat(placeRange(Map.of("shard-0", small, "shard-1", full, "shard-2", full))).isEqualTo(0);
    assertThat(placeRange(Map.of("shard-0", full))).isEqualTo(0);
  }

  private int placeRange(Map<String, HostRanking.Host> hosts) {
    long day = metadata.getTable().partitions().getLast().upperBound();
    List<ShardPlacement> shards = metadata.machine.query(new Query.GetTopology()).shards();
    metadata.apply(
        new PolicyCommand.CreateRange(
            1,
            TABLE_ID,
            new NewRange("day" + day, day, day + 1, List.of()),
            HostRanking.rankShards(shards, hosts)));
    Partition created = metadata.getTable().findPartitionByName("day" + day).orElseThrow();
    return created.shardId();
  }

  private PartitionPolicy setPolicy(int keptCount, int maxDropsPerDay) {
    var interval = new PartitionPolicy.Interval(0, 1, PartitionPolicy.Unit.DAYS, "UTC");
    var policy = new PartitionPolicy(3, keptCount, maxDropsPerDay, null, interval, List.of());
    metadata.apply(new PolicyCommand.SetPolicy(TABLE_ID, policy, false));
    return policy;
  }

  private int dropAllowedRanges(long currentKey) {
    int dropCount = 0;
    while (metadata.apply(createStart(currentKey)) instanceof CommandResult.Accepted) {
      assertThat(metadata.apply(createFinish())).isInstanceOf(CommandResult.Accepted.class);
      dropCount++;
    }
    return dropCount;
  }

  private PolicyCommand createStart(long currentKey) {
    return new PolicyCommand.StartExpiry(
        metadata.getView().lease().epoch(), TABLE_ID, getOldestRange().partitionId(), currentKey);
  }

  private PolicyCommand createFinish() {
    return new PolicyCommand.FinishExpiry(
        metadata.getView().lease().epoch(),
        TABLE_ID,
        metadata.getTable().policy().expiry().expiryId(),
        metadata.getTable().schemaVersion(),
        getOldestRange().listLeafIds());
  }

  private TableRange getOldestRange() {
    return TableRange.listRanges(metadata.getTable()).getFirst();
  }
}
