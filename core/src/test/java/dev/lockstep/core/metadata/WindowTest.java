package dev.lockstep.core.metadata;

import static dev.lockstep.core.metadata.MetadataFixture.SHARD_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangeState;
import dev.lockstep.core.model.ChangeWindow;
import dev.lockstep.core.model.RecoveryPolicy;
import dev.lockstep.core.model.Strategy;
import dev.lockstep.core.model.TimelineEvent;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WindowTest {
  private static final ChangeWindow WINDOW = ChangeWindow.parseWindow("22:00-06:00");
  private static final long NIGHT_MILLIS = parseTime("23:00:00");
  private static final long NOON_MILLIS = parseTime("12:00:00");

  private final MetadataFixture fixture = new MetadataFixture();

  @BeforeEach
  void startCopy() {
    ChangeCommand.Submit submit = fixture.createSubmit("a", "DDL");
    var options =
        new ChangeOptions(
            Strategy.AUTO,
            RecoveryPolicy.RESUME,
            45_000,
            ChangeControls.DEFAULT.withWindow(WINDOW));
    fixture.apply(
        new ChangeCommand.Submit(
            "a", submit.tableId(), submit.sourceVersion(), submit.plan(), options, NIGHT_MILLIS));
    fixture.apply(new CoordinatorCommand.RecordIntents(1, "a", SHARD_IDS, NIGHT_MILLIS));
  }

  @Test
  void windowIncludesItsStartAndExcludesItsEnd() {
    assertThat(List.of("21:59:59.999", "22:00:00", "00:00:00", "05:59:59.999", "06:00:00"))
        .map(time -> WINDOW.containsTime(parseTime(time)))
        .containsExactly(false, true, true, true, false);
    assertThat(WINDOW.computeNextStartMillis(NOON_MILLIS)).isEqualTo(parseTime("22:00:00"));
    for (String text : List.of("22:00", "2:00-06:00", "22:00-24:00", "06:00-06:00")) {
      assertThatIllegalArgumentException().isThrownBy(() -> ChangeWindow.parseWindow(text));
    }
  }

  @Test
  void closedWindowRefusesTheVoteAndSurvivesControlsAndTakeovers() {
    applyTicks(1, NOON_MILLIS, List.of());
    fixture.apply(new ChangeCommand.SetPaused("a", true, NOON_MILLIS));
    fixture.apply(new ChangeCommand.SetPaused("a", false, NOON_MILLIS));
    fixture.acquireLease("coordinator-1");

    fixture.assertRejected(
        new CoordinatorCommand.OpenVote(2, "a", NOON_MILLIS), RejectionCode.INVALID_STATE);

    applyTicks(2, NIGHT_MILLIS, List.of());
    fixture.apply(new CoordinatorCommand.OpenVote(2, "a", NIGHT_MILLIS));
    assertThat(fixture.getChange("a").events())
        .map(TimelineEvent::detail)
        .containsOnlyOnce("window 22:00-06:00 UTC closed", "window 22:00-06:00 UTC opened");
    assertThat(fixture.getChange("a").events().getLast().kind())
        .isEqualTo(TimelineEvent.Kind.VOTE_OPENED);
  }

  @Test
  void openVoteOutlastsTheWindow() {
    fixture.apply(new CoordinatorCommand.OpenVote(1, "a", NIGHT_MILLIS));
    applyTicks(1, NOON_MILLIS, List.of());

    assertThat(fixture.getChange("a").controls().suspendsWork()).isFalse();
  }

  @Test
  void shardTimeoutStartsWhenTheWindowOpens() {
    applyTicks(600, NOON_MILLIS, List.of(1));
    applyTicks(45, NIGHT_MILLIS, List.of(1));
    assertThat(fixture.getChange("a").state()).isEqualTo(ChangeState.RUNNING);

    applyTicks(1, NIGHT_MILLIS, List.of(1));
    assertThat(fixture.getChange("a").reason()).startsWith("shard 1 had no reachable primary");
  }

  /** Each tick advances the quorum clock by one second. */
  private void applyTicks(int count, long timestampMillis, List<Integer> unreachableShardIds) {
    for (int index = 0; index < count; index++) {
      long clockMillis = fixture.getView().quorumClockMillis();
      var tick =
          new TimerCommand.Tick(clockMillis, 1_000, unreachableShardIds, true, timestampMillis);
      fixture.apply(new TimerCommand.QuorumTick(tick, List.of()));
    }
  }

  private static long parseTime(String time) {
    return Instant.parse("2027-01-10T" + time + "Z").toEpochMilli();
  }
}
