package dev.lockstep.postgres.change.copy;

import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.RowMapping;

/** The collaborators that the background work of one change shares. */
record BuildContext(
    TableLayout layout,
    ChangeConnections connections,
    Checkpoints checkpoints,
    WriterLocks locks,
    Throttle throttle,
    RowMapping mapping,
    CopyStreams streams) {}
