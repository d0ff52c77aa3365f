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
 * @param copyPermit admits one partition at a time to the chunked copy, so that its index builds
 *     overlap the copy of the next
 */
record BuildContext(
    TableLayout layout,
    ChangeConnections connections,
    Checkpoints checkpoints,
    WriterLocks locks,
    Throttle throttle,
    RowMapping mapping,
    Semaphore copyPermit) {}
