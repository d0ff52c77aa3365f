package dev.lockstep.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.WitnessedPosition;
import dev.lockstep.metadata.ReplicaSurvey.Status;
import java.util.Collections;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;

class ReplicaSurveyTest {
  private static final Status EMPTY = new Status(false, false, 0, 0, -1, 2);
  private static final Status OLD = new Status(true, false, 1, 1, 100, 2);
  private static final Status CURRENT = new Status(true, true, 2, 2, 200, 2);

  private static ReplicaSurvey createSurvey(
      Status local, List<Status> peers, List<Long> witnessedPositions, long waitedMillis) {
    return new ReplicaSurvey(
        5,
        local,
        false,
        peers,
        3,
        witnessedPositions.stream().map(WitnessedPosition::ofIndex).toList(),
        waitedMillis);
  }

  @Test
  void uncommittedEntriesOfAnEarlierTermDoNotReachAWitness() {
    List<WitnessedPosition> witnessed = Collections.nCopies(3, new WitnessedPosition(2, 90));

    assertThat(
            new ReplicaSurvey(5, OLD, false, List.of(OLD, OLD), 3, witnessed, 60_000)
                .findWaitReason())
        .contains("position 90");
  }

  @Test
  void replacedDiskCompletesNoMajority() {
    assertThat(
            new ReplicaSurvey(5, OLD, true, List.of(OLD, OLD), 3, List.of(), 60_000)
                .findWaitReason())
        .contains("replaced");
    assertThat(
            new ReplicaSurvey(5, OLD, true, List.of(OLD, OLD, OLD), 3, List.of(), 60_000)
                .findWaitReason())
        .isNull();
  }

  @Test
  void restartedReplicaVotesOnlyInTermsThatBeginAfterItsFirstSurvey() {
    VoteGate gate = new VoteGate();
    RequestVoteRequestProto.Builder request =
        RequestVoteRequestProto.newBuilder()
            .setCandidateLastEntry(CURRENT.getLastEntry().toProto());
    gate.applySurvey(createSurvey(OLD, List.of(OLD, OLD, CURRENT), List.of(), 0));
    gate.applySurvey(
        createSurvey(OLD, List.of(OLD, OLD, new Status(true, true, 3, 2, 200, 2)), List.of(), 0));

    assertThat(gate.permitsMessage(request.setCandidateTerm(3).build())).isTrue();
    assertThat(gate.permitsMessage(request.setCandidateTerm(2).build())).isFalse();
    assertThat(gate.permitsMessage(request.setPreVote(true).build())).isTrue();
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
    Status elected = new Status(false, false, 1, 1, 0, 2);
    assertThat(
            new ReplicaSurvey(1, elected, false, List.of(), 1, List.of(WitnessedPosition.NONE), 0)
                .findWaitReason())
        .isNull();
    assertThat(
            new ReplicaSurvey(
                    1, elected, false, List.of(), 1, List.of(WitnessedPosition.ofIndex(7)), 0)
                .findWaitReason())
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
  void halfOfTheWitnessesIntersectsEveryMajority() {
    List<WitnessedPosition> answers = Collections.nCopies(3, WitnessedPosition.ofIndex(100));

    assertThat(
            new ReplicaSurvey(5, OLD, false, List.of(OLD, OLD), 6, answers, 3_000).findWaitReason())
        .isNull();
    assertThat(
            new ReplicaSurvey(5, OLD, false, List.of(OLD, OLD), 7, answers, 3_000).findWaitReason())
        .contains("shard nodes");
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
