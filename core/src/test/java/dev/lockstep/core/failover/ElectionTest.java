package dev.lockstep.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.PlacementCommand;
import dev.lockstep.core.model.ShardPlacement;
import dev.lockstep.core.model.WalPosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ElectionTest {
  private static final long AFTER_DELAY = Election.RESTARTED_VOTER_DELAY_MILLIS;

  private static final ReplicaStatus.Disk VERIFIED_DISK = new ReplicaStatus.Disk(0, true);

  /** Node a served term 1 up to at least LSN 100, and term 3 is open. */
  private static final ShardPlacement PLACEMENT =
      ShardPlacement.createUninitialized(0, List.of("a", "b", "c"))
          .withReplicatedPosition(new WalPosition(1, 100))
          .withElection(3);

  @Test
  void electsTheMoreAdvancedOfTwoRunningStandbys() {
    assertThat(
            chooseWinner(Map.of("b", createVote(1, 110, true), "c", createVote(1, 120, true)), 0))
        .contains("c");
  }

  @Test
  void comparesTermsBeforeLsns() {
    assertThat(
            chooseWinner(Map.of("b", createVote(1, 900, true), "c", createVote(2, 120, true)), 0))
        .contains("c");
  }

  @Test
  void ignoresAReplicaThatIsStillInAnEarlierTerm() {
    ReplicaStatus attached =
        new ReplicaStatus(
            0, 2, ReplicaState.DETACHED, true, new WalPosition(1, 110), true, 0, 0, null, null);
    assertThat(chooseWinner(Map.of("b", attached, "c", createVote(1, 120, true)), AFTER_DELAY))
        .isEmpty();
  }

  @Test
  void waitsForTheThirdReplicaBeforeTrustingARestartedVoter() {
    Map<String, ReplicaStatus> votes =
        Map.of("b", createVote(1, 110, false, VERIFIED_DISK), "c", createVote(1, 120, true));
    assertThat(chooseWinner(votes, AFTER_DELAY - 1)).isEmpty();
    assertThat(chooseWinner(votes, AFTER_DELAY)).contains("c");
  }

  @Test
  void electsTheMostAdvancedOfThreeRestartedReplicas() {
    assertThat(
            chooseWinner(
                Map.of(
                    "a",
                    createVote(1, 110, false),
                    "b",
                    createVote(1, 110, false),
                    "c",
                    createVote(1, 120, false)),
                0))
        .contains("c");
  }

  @Test
  void prefersARunningStandbyToTheDeposedPrimary() {
    assertThat(
            chooseWinner(
                Map.of(
                    "a",
                    createVote(1, 130, false),
                    "b",
                    createVote(1, 120, true),
                    "c",
                    createVote(1, 120, true)),
                0))
        .contains("b");
  }

  @Test
  void countsAnUnverifiedDiskOnlyBesideAReplicaThatReceivedEveryWrite() {
    ReplicaStatus unverified = createVote(1, 110, false);
    ReplicaStatus verified = createVote(1, 120, false, VERIFIED_DISK);
    Map<String, ReplicaStatus> standbys = Map.of("b", unverified, "c", verified);
    var exclusion = new ShardPlacement.RequiredStandby(1, "c");
    ShardPlacement readmitted =
        PLACEMENT.withRequiredStandby(new ShardPlacement.RequiredStandby(2, null));

    assertThat(chooseWinner(standbys, AFTER_DELAY)).isEmpty();
    assertThat(chooseWinner(Map.of("a", verified, "b", unverified), AFTER_DELAY)).contains("a");
    assertThat(
            Election.chooseWinner(PLACEMENT.withRequiredStandby(exclusion), standbys, AFTER_DELAY))
        .isPresent();
    assertThat(
            Election.chooseWinner(readmitted.withRequiredStandby(exclusion), standbys, AFTER_DELAY))
        .isEmpty();
  }

  @Test
  void electsNobodyBehindTheWitness() {
    assertThat(
            chooseWinner(
                Map.of("b", createVote(1, 99, false), "c", createVote(1, 90, true)), AFTER_DELAY))
        .isEmpty();
  }

  @Test
  void countsNoVoteFromADiskBehindItsOwnRecordedPosition() {
    assertThat(
            chooseWinner(
                Map.of("a", createVote(1, 99, false), "c", createVote(1, 120, true)), AFTER_DELAY))
        .isEmpty();
  }

  @Test
  void countsNoVoteFromAnEmptyDisk() {
    assertThat(
            chooseWinner(
                Map.of("b", createEmptyVote(), "c", createVote(1, 120, true)), AFTER_DELAY))
        .isEmpty();
  }

  @Test
  void electsASoleSurvivorOnlyIfItServedLast() {
    ReplicaStatus survivor = createVote(1, 120, false);
    assertThat(
            chooseWinner(Map.of("a", survivor, "b", createEmptyVote(), "c", createEmptyVote()), 0))
        .contains("a");
    assertThat(
            chooseWinner(
                Map.of("b", survivor, "a", createEmptyVote(), "c", createEmptyVote()), AFTER_DELAY))
        .isEmpty();
  }

  private static Optional<String> chooseWinner(Map<String, ReplicaStatus> votes, long ageMillis) {
    return Election.chooseWinner(PLACEMENT, votes, ageMillis)
        .map(PlacementCommand.ElectionResult::primary);
  }

  private static ReplicaStatus createVote(long walTerm, long lsn, boolean caughtUp) {
    return createVote(walTerm, lsn, caughtUp, null);
  }

  private static ReplicaStatus createVote(
      long walTerm, long lsn, boolean caughtUp, ReplicaStatus.Disk disk) {
    return new ReplicaStatus(
        0,
        3,
        ReplicaState.DETACHED,
        true,
        new WalPosition(walTerm, lsn),
        caughtUp,
        0,
        0,
        null,
        disk);
  }

  private static ReplicaStatus createEmptyVote() {
    return new ReplicaStatus(0, 3, ReplicaState.DETACHED, false, null, false, 0, 0, null, null);
  }
}
