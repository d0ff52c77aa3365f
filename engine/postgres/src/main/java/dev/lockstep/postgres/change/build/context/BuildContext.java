package dev.lockstep.postgres.change.build.context;

import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.capture.CaptureTriggers;
import dev.lockstep.postgres.change.checkpoint.Checkpoints;
import dev.lockstep.postgres.change.plan.ColumnLineage;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The collaborators that the background work of one change shares. */
public record BuildContext(
    TableLayout layout,
    ChangeConnections connections,
    Checkpoints checkpoints,
    WriterLocks locks,
    Throttle throttle,
    RowMapping mapping,
    CopyStreams streams,
    Path spoolDirectory,
    AtomicReference<@Nullable ColumnLineage> cachedLineage) {
  /** Reads the lineage at its first use, which requires that the live columns fit the mapping. */
  public ColumnLineage getLineage(Connection connection) throws SQLException {
    ColumnLineage lineage = cachedLineage.get();
    if (lineage == null) {
      lineage = ColumnLineage.readLineage(connection, layout, mapping);
      cachedLineage.set(lineage);
    }
    return lineage;
  }

  public CaptureTriggers getTriggers(Connection connection) throws SQLException {
    return new CaptureTriggers(getLineage(connection).mapping().loggedColumns());
  }
}
