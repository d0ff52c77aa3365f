package dev.lockstep.postgres.change;

import static dev.lockstep.postgres.change.CopyScenario.selectOne;
import static dev.lockstep.postgres.change.TableFixture.NO_HOOK;
import static dev.lockstep.postgres.change.TableFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.SqlState;
import dev.lockstep.core.model.ChangePlan;
import dev.lockstep.core.model.PartitionPhase;
import dev.lockstep.postgres.Jdbc;
import dev.lockstep.postgres.change.CopyScenario.CopyPath;
import dev.lockstep.postgres.server.TemporaryPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies a generated table by each {@link CopyPath}, under generated writes, restarts and crashes.
 * The model is the control table: it receives each write in the same transaction, and plain
 * PostgreSQL alters it. A seed fixes the table, the change, the faults and each client's
 * statements, but not their interleaving. The properties lockstep.firstSeed and lockstep.seedCount
 * select others.
 */
class CopyModelTest {
  /** Any 15 consecutive seeds combine each of these with each local path. */
  private enum Cutover {
    ORDINARY,
    DURING_BULK_WRITE,
    AFTER_DISABLED_TRIGGERS
  }

  /** A crash loses the asynchronous commits in the last WAL buffers. */
  private static final Map<String, String> SETTINGS =
      Map.of("wal_buffers", "256kB", "wal_writer_delay", "10s", "wal_writer_flush_after", "1GB");

  @RegisterExtension static final TemporaryPostgres SOURCE = new TemporaryPostgres(SETTINGS);
  @RegisterExtension static final TemporaryPostgres TARGET = new TemporaryPostgres(SETTINGS);

  private final List<WriteGenerator> clientGenerators = new ArrayList<>();
  private final List<ConcurrentWriters> writers = new ArrayList<>();
  private SplittableRandom random;
  private CopyScenario scenario;
  private TableFixture table;
  private LockWaitWriter lockWaitWriter;
  private RemoteBuildFixture remote;
  private WriteGenerator generator;
  private List<ChangeExecution> changes;

  @BeforeAll
  static void createFunction() throws SQLException {
    try (Connection connection = SOURCE.getAgentLogin().openConnection()) {
      Jdbc.execute(connection, WriteGenerator.CREATE_FUNCTION);
    }
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lockstep.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lockstep.seedCount", 15));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void copyEqualsNativeDdl(long seed) throws Throwable {
    random = new SplittableRandom(seed);
    scenario = CopyScenario.generateScenario(selectBySeed(CopyPath.values(), seed), random);
    generator = new WriteGenerator(scenario, random.split(), 0);
    for (int remainder = 1; remainder < WriteGenerator.GENERATOR_COUNT; remainder++) {
      clientGenerators.add(new WriteGenerator(scenario, random.split(), remainder));
    }
    try (TableFixture fixture = new TableFixture(SOURCE, "t", scenario.script())) {
      table = fixture;
      lockWaitWriter = new LockWaitWriter(table);
      runScenario(selectBySeed(Cutover.values(), seed));
    } catch (Exception | AssertionError failure) {
      throw new AssertionError(
          "seed %d: %s%n%s".formatted(seed, failure.getMessage(), scenario), failure);
    }
  }

  private static <T> T selectBySeed(T[] choices, long seed) {
    return choices[Math.floorMod(seed, choices.length)];
  }

  private void runScenario(Cutover cutover) throws Throwable {
    ChangePlan plan =
        table.planChange(
            scenario.ddl(),
            Map.of(
                "extra_float_digits",
                "0",
                "TimeZone",
                "Asia/Kolkata",
                "IntervalStyle",
                "sql_standard"));
    // The recoveries need not replay the load.
    Jdbc.execute(table.openSession(SOURCE.getAdminLogin()), "CHECKPOINT");
    startWriters();
    beginChange(plan);
    injectBuildFault();
    List<Executable> faults =
        new ArrayList<>(List.of(this::crashAfterReplay, this::restartWithBacklog));
    Collections.shuffle(faults, random);
    for (Executable fault : faults) {
      waitUntilReady();
      fault.execute();
    }
    waitUntilReady();
    if (remote == null && cutover == Cutover.AFTER_DISABLED_TRIGGERS) {
      bypassCapture(plan);
    }
    if (remote == null && cutover == Cutover.DURING_BULK_WRITE) {
      prepareDuringBulkWrites();
    } else {
      retryStep(this::prepareChanges);
    }
    waitForWrites();
    if (random.nextBoolean()) {
      crashServer();
      restartAgents();
      waitForWrites();
    }
    stopWriters();
    if (remote == null) {
      table.swapAndCompare(changes.getFirst());
    } else {
      retryStep(remote::drainSource);
      remote.swapAndCompare();
    }
  }

  private void beginChange(ChangePlan plan) throws Exception {
    if (scenario.path() == CopyPath.REMOTE) {
      remote = new RemoteBuildFixture(table, TARGET, scenario.script(), plan);
      changes = remote.openChanges();
      for (ChangeExecution change : changes) {
        change.begin(NO_HOOK);
      }
    } else {
      changes = List.of(table.beginChange(plan));
    }
    if (scenario.path() == CopyPath.INCREMENTAL) {
      table.selectIncrementalBuild();
    }
    changes.forEach(ChangeExecution::startBuild);
  }

  private void injectBuildFault() throws Throwable {
    PartitionPhase phase =
        selectOne(
            random,
            List.of(
                PartitionPhase.COPYING,
                PartitionPhase.INDEXING,
                PartitionPhase.CATCHING_UP,
                PartitionPhase.VERIFYING));
    waitWithoutFailure(
        () -> {
          BuildProgress.PartitionState state =
              changes.getLast().getProgress().partitions().get("p0");
          return state != null && state.copiedRows() > 0 && state.phase().compareTo(phase) >= 0;
        });
    selectOne(random, List.<Executable>of(this::crashServer, this::restartAgents)).execute();
  }

  /** The first insert opens the tail; the crash follows the replay of the last one. */
  private void crashAfterReplay() throws Exception {
    stopWriters();
    // An agent delays reopening a tail that it closed beside open writers.
    restartAgents();
    for (int index = 0; index < 3; index++) {
      String shadowSize = "SELECT count(*) FROM " + table.getLayout().getShadowTable();
      long previousRowCount = table.queryNumber("SELECT count(*) FROM t");
      table.executeOnBoth(generator.generateInsert(3_000));
      waitWithoutFailure(() -> remote != null || table.queryNumber(shadowSize) > previousRowCount);
    }
    crashServer();
    startWriters();
  }

  /** The log spans several batches, and pruning reuses the locations in its entries. */
  private void restartWithBacklog() throws Exception {
    changes.forEach(ChangeExecution::close);
    Connection client = table.openClient();
    for (int index = 0; index < 250; index++) {
      Jdbc.execute(client, buildTransaction(generator.generateHotRowUpdate()));
    }
    restartAgents();
  }

  /** The change may fail, and is then repeated. Otherwise it must not lose the write. */
  private void bypassCapture(ChangePlan plan) throws Exception {
    // ACCESS EXCLUSIVE would deadlock with a writer of p0, which locks t after p0 to load the
    // partition constraint.
    table.executeOnBoth(
        "DO 'BEGIN LOCK t IN SHARE ROW EXCLUSIVE MODE; END'; ALTER TABLE p0 DISABLE TRIGGER USER; %s; SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE p0 ENABLE TRIGGER USER"
            .formatted(generator.generateHotRowUpdate()));
    waitUntil(() -> tryStep(this::prepareChanges) || findFailure().isPresent());
    if (findFailure().isPresent()) {
      assertThat(findFailure().get().message()).contains("outside Lockstep");
      stopWriters();
      table.abortAndCompare(changes.getFirst());
      startWriters();
      beginChange(plan);
    }
  }

  /**
   * Each lock of Prepare waits for a write that exceeds the limit of a locked replay. With a
   * preserved key that leaves the next write to the backfill; otherwise it is replayed under the
   * lock.
   */
  private void prepareDuringBulkWrites() {
    AtomicInteger writeCount = new AtomicInteger();
    lockWaitWriter.setWrites(
        () -> {
          if (lockWaitWriter.hasBackfillStarted()) {
            return null;
          }
          writeCount.incrementAndGet();
          return generator.generateInsert(11_000) + ";" + generator.generateHotRowUpdate();
        });
    retryStep(this::prepareChanges);
    assertThat(writeCount).hasPositiveValue();
    assertThat(lockWaitWriter.hasBackfillStarted()).isEqualTo(!scenario.ddl().contains("t_pkey"));
  }

  /** The agent of a target never outlives its server; that of an adopted server does. */
  private void crashServer() throws Exception {
    if (remote != null && random.nextBoolean()) {
      changes.forEach(ChangeExecution::close);
      TARGET.crashAndRestart();
      restartAgents();
    } else {
      table.crashServer();
    }
  }

  private void restartAgents() throws SQLException {
    changes.forEach(ChangeExecution::close);
    changes = remote == null ? List.of(table.reopenChange()) : remote.openChanges();
    changes.forEach(ChangeExecution::startBuild);
  }

  private void prepareChanges() throws Exception {
    for (ChangeExecution change : changes) {
      change.prepare(NO_HOOK);
    }
  }

  private void startWriters() throws SQLException {
    // Frequent updates would end a stream.
    String delay = scenario.path() == CopyPath.STREAM ? "; SELECT pg_sleep(0.01)" : "";
    for (WriteGenerator client : clientGenerators) {
      writers.add(
          new ConcurrentWriters(
              table,
              1,
              _ -> buildTransaction(client.generateWrite()) + delay,
              TableFixture::isDisconnection));
    }
  }

  private void stopWriters() {
    writers.forEach(ConcurrentWriters::close);
    writers.clear();
  }

  private String buildTransaction(String write) {
    return "BEGIN; SET LOCAL synchronous_commit = off; SET LOCAL enable_seqscan = off; SET LOCAL jit = off; %s; COMMIT"
        .formatted(table.duplicateStatement(write));
  }

  private void waitForWrites() {
    writers.getFirst().waitForCommits(scenario.path() == CopyPath.STREAM ? 20 : 150);
  }

  private void waitUntilReady() {
    waitWithoutFailure(this::isReady);
  }

  private boolean isReady() {
    return changes.stream().allMatch(change -> change.getProgress().ready());
  }

  private void retryStep(Executable step) {
    waitWithoutFailure(() -> isReady() && tryStep(step));
  }

  /**
   * Returns false if the change has failed, a crash has broken a connection, or a lock request has
   * timed out. A move's target can also lag, or not have verified a restarted source yet.
   */
  private boolean tryStep(Executable step) {
    try {
      step.execute();
      return true;
    } catch (Throwable failure) {
      if (failure instanceof SQLException cause
          && (TableFixture.isDisconnection(SqlFailures.getState(cause))
              || SqlState.LOCK_NOT_AVAILABLE.equals(cause.getSQLState())
              || (remote != null
                  && List.of(SqlState.SERIALIZATION_FAILURE, SqlState.NOT_IN_PREREQUISITE_STATE)
                      .contains(SqlFailures.getState(cause)))
              || findFailure().isPresent())) {
        return false;
      }
      throw new AssertionError(failure);
    }
  }

  private void waitWithoutFailure(Callable<Boolean> condition) {
    waitUntil(() -> findFailure().isPresent() || condition.call());
    assertThat(findFailure()).isEmpty();
  }

  private Optional<BuildProgress.Failure> findFailure() {
    return changes.stream()
        .map(change -> change.getProgress().failure())
        .filter(Objects::nonNull)
        .findFirst();
  }
}
