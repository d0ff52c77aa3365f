package dev.lockstep.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.metadata.ActiveChange;
import dev.lockstep.core.metadata.Command;
import dev.lockstep.core.metadata.CommandResult;
import dev.lockstep.core.metadata.CoordinatorCommand;
import dev.lockstep.core.metadata.CoordinatorView;
import dev.lockstep.core.metadata.MetadataSnapshot;
import dev.lockstep.core.model.Change;
import dev.lockstep.core.model.ChangeControls;
import dev.lockstep.core.model.ChangeOptions;
import dev.lockstep.core.model.ChangePhase;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.ChangeProgress;
import dev.lockstep.core.model.CoordinatorLease;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.core.model.PartitionProgress;
import dev.lockstep.core.model.ShardPhase;
import dev.lockstep.core.model.ShardReport;
import dev.lockstep.core.model.Step;
import dev.lockstep.core.model.StepResult;
import dev.lockstep.core.move.PartitionLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeDriverTest implements CoordinatorEnvironment {
  private static final ActiveChange ACTIVE = createChange(ChangeControls.DEFAULT);
  private static final CoordinatorView VIEW =
      new CoordinatorView(
          1,
          new CoordinatorLease(1, "coordinator-0", 1, 1),
          2,
          0,
          Map.of(),
          List.of(ACTIVE),
          MetadataSnapshot.FORMAT_VERSION,
          List.of());

  private final GroupDriver driver =
      new GroupDriver(1, List.of("change"), List.of(0, 1), this, new TreeSet<>(), () -> {});
  private final ShardPhase[] phases = {ShardPhase.READY, ShardPhase.READY};
  private final List<Command> commands = new ArrayList<>();
  private final List<Runnable> replies = new ArrayList<>();
  private final Map<Integer, PartitionProgress> partitionsByShard = new HashMap<>();
  private ActiveChange active = ACTIVE;
  private long nowMillis;

  @Test
  void opensNoVoteOnAReportThatIsOutOfDate() {
    runRounds(1);
    phases[1] = ShardPhase.COPYING;
    runRounds(100);
    assertThat(commands).isEmpty();

    phases[1] = ShardPhase.READY;
    runRounds(100);
    assertThat(commands).containsExactly(new CoordinatorCommand.OpenVote(1, "change", 0));
  }

  @Test
  void percentAndEtaFollowTheSlowestShard() {
    copyRows(10, 90_000, 10);

    ChangeProgress progress = driver.summarizeProgress(false);
    assertThat(progress.percent()).isEqualTo(8);
    assertThat(progress.slowestShards().getFirst().shardId()).isEqualTo(1);
    assertThat(progress.etaSeconds()).isEqualTo(115);
  }

  @Test
  void etaIsUnknownWhileAShardHasNoRate() {
    copyRows(10, 90_000, 0);

    assertThat(driver.summarizeProgress(false).etaSeconds()).isNull();
  }

  @Test
  void pausedChangeHasNoEta() {
    copyRows(10, 90_000, 10);
    active = createChange(new ChangeControls(true, 0, false));
    runRounds(200);

    assertThat(driver.summarizeProgress(false).etaSeconds()).isNull();
  }

  /** Shard 0 has 1,000,000 rows and shard 1 has 1,000. The rates are in rows per second. */
  private void copyRows(int seconds, long firstRate, long secondRate) {
    Arrays.fill(phases, ShardPhase.COPYING);
    for (int second = 1; second <= seconds; second++) {
      partitionsByShard.put(
          0, new PartitionProgress(1, PartitionPhase.COPYING, second * firstRate, 1_000_000));
      partitionsByShard.put(
          1, new PartitionProgress(2, PartitionPhase.COPYING, second * secondRate, 1_000));
      runRounds(100);
    }
  }

  private static ActiveChange createChange(ChangeControls controls) {
    return new ActiveChange(
        new Change(
            "change",
            1,
            "events",
            1,
            2,
            ChangePlan.EMPTY,
            ChangeOptions.DEFAULT,
            controls,
            ChangePhase.COPYING,
            null,
            1,
            List.of()),
        List.of(0, 1),
        1,
        0,
        0);
  }

  private void runRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      driver.sendDueRequests(VIEW, List.of(active));
      replies.forEach(Runnable::run);
      replies.clear();
      nowMillis += 10;
    }
  }

  @Override
  public long getMonotonicMillis() {
    return nowMillis;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void readView(Consumer<Optional<CoordinatorView>> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void probeHolder(String nodeName, Consumer<Optional<HolderStatus>> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void executeCommand(Command command, Consumer<Optional<CommandResult>> callback) {
    commands.add(command);
  }

  @Override
  public void sendStep(int shardId, Step step, Consumer<Optional<StepResult>> callback) {
    requestReport(
        shardId, "change", 0, report -> callback.accept(report.map(StepResult.Applied::new)));
  }

  @Override
  public void requestOffers(
      int shardId,
      String changeId,
      List<Long> partitionIds,
      Consumer<Optional<List<PartitionLoad>>> callback) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void requestReport(
      int shardId,
      String changeId,
      int buildingShardCount,
      Consumer<Optional<ShardReport>> callback) {
    var partitions = Stream.ofNullable(partitionsByShard.get(shardId)).toList();
    var report = new ShardReport(shardId, changeId, phases[shardId], null, null, partitions, false);
    replies.add(() -> callback.accept(Optional.of(report)));
  }
}
