package dev.lockstep.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.model.Strategy;
import dev.lockstep.simulator.kernel.Scheduler;
import dev.lockstep.simulator.schedule.ScheduleSimulation;
import dev.lockstep.simulator.schedule.ScheduleSimulation.Fault;
import dev.lockstep.simulator.schedule.ScheduleSimulation.Result;
import dev.lockstep.simulator.schedule.ScheduleSimulation.Setup;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScheduleSimulationTest {
  private static final Fault SLOW_HOST = new Fault(1, 0, 0.2, 0);
  private static final Fault MIDNIGHT = new Fault(2, 0.4, 0.25, 54_000);

  @ParameterizedTest
  @EnumSource(names = {"COPY", "IN_PLACE"})
  void uniformClusterMovesNothing(Strategy strategy) {
    assertThat(runSeeds(Setup.ofFullSize(120, strategy), List.of(), true))
        .allSatisfy(result -> assertThat(result.moveCount()).isZero());
  }

  @Test
  void slowHostAndMidnightCostLittleMoreThanAnEvenDivision() {
    Setup setup = Setup.ofFullSize(120, Strategy.COPY);
    assertThat(runSeeds(setup, List.of(SLOW_HOST, MIDNIGHT), true))
        .allSatisfy(result -> assertThat(result.seconds()).isLessThan(1.5 * result.evenSeconds()));
    assertThat(runSeeds(setup, List.of(SLOW_HOST, MIDNIGHT), false))
        .allSatisfy(result -> assertThat(result.seconds()).isGreaterThan(5 * result.evenSeconds()));
  }

  @Test
  void hostThatBecomesSlowLateIsRelieved() {
    assertThat(
            runSeeds(
                Setup.ofReferenceRun(12, Strategy.COPY), List.of(new Fault(1, 0.8, 0.1, 0)), true))
        .allSatisfy(result -> assertThat(result.seconds()).isLessThan(1.5 * result.evenSeconds()));
  }

  /** Their triples finish most of their work in time, and so hide them. */
  @Test
  void slowPrimariesOfManyTriplesAreRelieved() {
    List<Fault> faults =
        IntStream.range(0, 12)
            .mapToObj(index -> new Fault(3 * index, 0, 0.25 + 0.04 * index, 0, true))
            .toList();
    assertThat(runSeeds(Setup.ofReferenceRun(120, Strategy.COPY), faults, true))
        .allSatisfy(result -> assertThat(result.seconds()).isLessThan(1.3 * result.evenSeconds()));
  }

  /** A move costs five index builds, so it cannot help a host of half the speed. */
  @Test
  void indexBuildsLeaveOnlyAVerySlowHost() {
    Setup setup = Setup.ofReferenceRun(120, Strategy.IN_PLACE);
    assertThat(runSeeds(setup, List.of(new Fault(1, 0, 0.7, 0)), true))
        .allSatisfy(result -> assertThat(result.moveCount()).isZero());
    assertThat(runSeeds(setup, List.of(SLOW_HOST), true))
        .allSatisfy(result -> assertThat(result.seconds()).isLessThan(3 * result.evenSeconds()));
  }

  private static List<Result> runSeeds(Setup setup, List<Fault> faults, boolean scheduled) {
    return LongStream.rangeClosed(1, 4)
        .parallel()
        .mapToObj(
            seed -> ScheduleSimulation.run(new Scheduler(seed, null), setup, faults, scheduled))
        .toList();
  }
}
