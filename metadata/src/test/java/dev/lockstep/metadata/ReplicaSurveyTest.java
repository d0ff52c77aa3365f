package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.metadata.ReplicaSurvey.Status;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaSurveyTest {
  private static final Status EMPTY = new Status(false, false, 0, 0, -1);
  private static final Status OLD = new Status(true, false, 1, 1, 100);
  private static final Status CURRENT = new Status(true, true, 2, 2, 200);

  private static ReplicaSurvey createSurvey(
      Status local, List<Status> peers, List<Long> witnessedPositions, long waitedMillis) {
    return new ReplicaSurvey(5, local, peers, 3, witnessedPositions, waitedMillis);
  }

  @Test
  void bootstrapRequiresEveryReplicaAndWitnessesThatSawNothing() {
    List<Status> peers = Collections.nCopies(4, EMPTY);
    assertThat(createSurvey(EMPTY, peers, List.of(0L, 0L), 0).findWaitReason()).isNull();
    assertThat(createSurvey(EMPTY, peers.subList(0, 3), List.of(0L, 0L), 60_000).findWaitReason())
        .contains("no data");
    assertThat(createSurvey(EMPTY, peers, List.of(0L), 60_000).findWaitReason())
        .contains("no data");
    assertThat(createSurvey(EMPTY, peers, List.of(0L, 7L), 60_000).findWaitReason())
        .contains("metadata recover");
  }

  @Test
  void soleReplicaBootstrapsAfterElectingItself() {
    Status elected = new Status(false, false, 1, 1, 0);
    assertThat(new ReplicaSurvey(1, elected, List.of(), 1, List.of(0L), 0).findWaitReason())
        .isNull();
    assertThat(new ReplicaSurvey(1, elected, List.of(), 1, List.of(7L), 0).findWaitReason())
        .contains("position 7");
  }

  @Test
  void oldDiskSupportsNeitherAnOldCandidateNorADeposedLeader() {
    ReplicaSurvey survey = createSurvey(OLD, List.of(OLD, OLD, CURRENT), List.of(), 0);
    assertThat(survey.findWaitReason()).isNull();
    assertThat(survey.permitsVoteFor(OLD.getLastEntry())).isFalse();
    assertThat(survey.permitsVoteFor(CURRENT.getLastEntry())).isTrue();
    assertThat(survey.permitsLeaderOf(1)).isFalse();
    assertThat(survey.permitsLeaderOf(2)).isTrue();
  }

  @Test
  void bareMajorityStartsUnlessItIsBehindAWitness() {
    List<Status> peers = List.of(OLD, OLD);
    assertThat(createSurvey(OLD, peers, List.of(90L, 100L), 0).findWaitReason())
        .contains("too few replicas");
    assertThat(createSurvey(OLD, peers, List.of(90L, 100L), 3_000).findWaitReason()).isNull();
    assertThat(createSurvey(OLD, peers, List.of(), 3_000).findWaitReason()).contains("shard nodes");
    assertThat(createSurvey(OLD, peers, List.of(), 30_000).findWaitReason()).isNull();
    assertThat(createSurvey(OLD, peers, List.of(101L), 60_000).findWaitReason())
        .contains("position 101");
    assertThat(createSurvey(EMPTY, peers, List.of(90L, 100L), 60_000).findWaitReason())
        .contains("no data");
  }
}
