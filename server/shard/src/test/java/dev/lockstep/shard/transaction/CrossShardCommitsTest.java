package dev.lockstep.shard.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.shard.transaction.CrossShardCommits.Barrier;
import dev.lockstep.wire.link.BarrierReply.State;
import dev.lockstep.wire.link.BarrierRequest;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 1 serves a reader of the shards 0 and 1. */
class CrossShardCommitsTest {
  private static final BarrierRequest REQUEST = createRequest(List.of());

  private final CrossShardCommits commits = new CrossShardCommits();

  @Test
  void waitsOnlyForCommitsThatShareTwoShardsOrHaveUnknownShards() throws Exception {
    commits.beginCommit("disjoint", toBitSet(1, 2));
    commits.beginCommit("conflicting", toBitSet(0, 1));
    Barrier barrier = commits.addBarrier(REQUEST);
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINING);
    commits.endCommit("conflicting");
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINED);
    assertThat(commits.removeBarrier(barrier)).isTrue();

    commits.markPrepared("recovered");
    assertThat(pollState(commits.addBarrier(REQUEST), REQUEST)).isEqualTo(State.DRAINING);
  }

  @Test
  void revokesTheBarrierOfAPausedReader() throws Exception {
    Barrier barrier = commits.addBarrier(REQUEST);
    commits.beginCommit("disjoint", toBitSet(1, 2));
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINED);

    commits.beginCommit("conflicting", toBitSet(0, 1));

    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.REVOKED);
    assertThat(commits.removeBarrier(barrier)).isFalse();
  }

  @Test
  void defersTheSecondPhaseOfACommitThatAnotherShardHasDeferred() throws Exception {
    commits.beginCommit("prepared", toBitSet(0, 1));
    Barrier barrier = commits.addBarrier(REQUEST);
    assertThat(pollState(barrier, createRequest(List.of("prepared")))).isEqualTo(State.DRAINED);

    commits.awaitBarriers("prepared");

    assertThat(commits.removeBarrier(barrier)).isFalse();
  }

  private State pollState(Barrier barrier, BarrierRequest request) throws InterruptedException {
    return commits.pollBarrier(barrier, request, 0).state();
  }

  private static BarrierRequest createRequest(List<String> deferredIds) {
    return new BarrierRequest(1, toBitSet(0, 1), new BitSet(), deferredIds, 0);
  }

  private static BitSet toBitSet(int... shardIds) {
    return IntStream.of(shardIds).collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
