package dev.lockstep.postgres.change.copy;

import dev.lockstep.postgres.change.ChangeConnections;
import dev.lockstep.postgres.change.TableLayout;
import dev.lockstep.postgres.change.Throttle;
import dev.lockstep.postgres.change.WriterLocks;
import dev.lockstep.postgres.change.plan.RowMapping;
import java.util.concurrent.Semaphore;

/**
 * The collaborators that the background work of one change shares.
 *
 * @param chunkPermits bounds the number of copy chunks that run at once, over all partitions
 */
record BuildContext(
    TableLayout layout,
    ChangeConnections connections,
    Checkpoints checkpoints,
    WriterLocks locks,
    Throttle throttle,
    RowMapping mapping,
    Semaphore chunkPermits) {}
