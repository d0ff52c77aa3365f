package dev.lockstep.postgres.change;

import dev.lockstep.core.model.ChangePlan;
import java.sql.SQLException;

/** A change that replays the logs of a {@link SourceChange}. */
public interface TargetChange {
  /** Adopts the cancellations in the current {@code plan}. Never blocks. */
  void updateMoves(ChangePlan plan);

  /**
   * Applies the remaining writes of a source.
   *
   * @param serverRun see {@link SourceChange#readServerRun}
   * @param last whether the source has stopped its writers
   */
  void drainSource(int sourceShardId, String serverRun, boolean last)
      throws SQLException, InterruptedException;
}
