package dev.lockstep.shard.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.DdlTransactionId;
import dev.lockstep.shard.transaction.CrossShardCommits.Barrier;
import dev.lockstep.wire.link.BarrierReply.State;
import dev.lockstep.wire.link.BarrierRequest;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shard 1 serves a reader of the shards 0 and 1. */
class CrossShardCommitsTest {
  private static final BarrierRequest REQUEST = createRequest(List.of());

  private final Set<String> committedChangeIds = new HashSet<>();
  private final CrossShardCommits commits = new CrossShardCommits(committedChangeIds::contains);

  @Test
  void waitsOnlyForCommitsThatShareTwoShardsOrHaveUnknownShards() throws Exception {
    commits.beginCommit("disjoint", toBitSet(1, 2));
    commits.beginCommit("conflicting", toBitSet(0, 1));
    Barrier barrier = commits.addBarrier(REQUEST);
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINING);
    commits.endCommit("conflicting");
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINED);
    assertThat(commits.removeBarrier(barrier)).isTrue();

    commits.markPrepared("recovered", Set.of());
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

  @Test
  void waitsForEveryCommitThatWasPreparedBeforeTheBarrier() throws Exception {
    commits.beginCommit("earlier", toBitSet(1, 2));
    commits.markPrepared("earlier", Set.of(1L));
    commits.beginCommit("later", toBitSet(1, 2));
    Barrier barrier = commits.addBarrier(REQUEST);
    commits.markPrepared("later", Set.of(1L));
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINING);
    commits.endCommit("earlier");
    assertThat(pollState(barrier, REQUEST)).isEqualTo(State.DRAINED);
  }

  @Test
  void delaysOnlyTheReadersOfTheWrittenTables() throws Exception {
    commits.beginCommit("writer", toBitSet(0, 1));
    assertThat(commits.findPrecedingIds(List.of(1L))).isEmpty();
    commits.markPrepared("writer", Set.of(1L));
    assertThat(commits.findPrecedingIds(List.of(1L, 2L))).containsExactly("writer");
    assertThat(commits.findPrecedingIds(List.of())).containsExactly("writer");
    assertThat(commits.findPrecedingIds(List.of(2L))).isEmpty();
  }

  @Test
  void ignoresTheTransactionOfAChangeUntilThatHasCommitted() throws Exception {
    String globalId = new DdlTransactionId(true, "migration").toString();
    commits.beginCommit(globalId, toBitSet(0, 1));
    commits.markPrepared(globalId, Set.of());
    assertThat(pollState(commits.addBarrier(REQUEST), REQUEST)).isEqualTo(State.DRAINED);
    assertThat(commits.findPrecedingIds(List.of())).isEmpty();
    committedChangeIds.add("migration");
    assertThat(pollState(commits.addBarrier(REQUEST), REQUEST)).isEqualTo(State.DRAINING);
    assertThat(commits.findPrecedingIds(List.of())).containsExactly(globalId);
    assertThat(commits.findPrecedingIds(List.of(1L))).isEmpty();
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
