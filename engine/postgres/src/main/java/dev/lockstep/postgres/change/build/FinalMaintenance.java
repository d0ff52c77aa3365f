package dev.lockstep.postgres.change.build;

import dev.lockstep.postgres.change.ParallelTasks;
import dev.lockstep.postgres.change.build.context.BuildContext;
import dev.lockstep.postgres.change.build.context.BuildFailures;
import dev.lockstep.postgres.change.build.copy.ShadowMaintenance;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps between the last partition's build and readiness: the repeated vacuums and the
 * parent's ANALYZE. Any thread may call {@link #isComplete}; the other methods are not thread-safe.
 */
final class FinalMaintenance {
  private final ShadowMaintenance maintenance;
  private final BuildFailures failures;
  private volatile boolean parentAnalyzed;
  private volatile boolean vacuumsComplete;
  private @Nullable Thread parentAnalysis;

  FinalMaintenance(BuildContext context, BuildFailures failures) {
    this.maintenance = new ShadowMaintenance(context);
    this.failures = failures;
  }

  boolean isComplete() {
    return vacuumsComplete && parentAnalyzed;
  }

  void loadAnalysisState() throws SQLException, InterruptedException {
    parentAnalyzed = !maintenance.requiresParentAnalysis();
  }

  /** After the stage BUILDING, clients write to the shadow, and no vacuum is repeated. */
  void recordStage(Checkpoints.Stage stage) {
    vacuumsComplete = stage != Checkpoints.Stage.BUILDING;
  }

  /** Runs the vacuums and starts the analysis, each once. Every partition must be READY. */
  void startRemainingSteps() throws SQLException, InterruptedException {
    if (!vacuumsComplete) {
      maintenance.repeatIncompleteVacuums();
      vacuumsComplete = true;
    }
    if (!parentAnalyzed && parentAnalysis == null) {
      parentAnalysis =
          Thread.ofVirtual()
              .name("analyze-parent")
              .start(() -> failures.runWithRetries(this::analyzeParent));
    }
  }

  void stopAnalysis() {
    if (parentAnalysis != null) {
      ParallelTasks.stopThreads(List.of(parentAnalysis));
    }
  }

  private void analyzeParent() throws SQLException, InterruptedException {
    maintenance.analyzeParent();
    parentAnalyzed = true;
  }
}
