package dev.lockstep.shard.control;

import dev.lockstep.client.DropVote;
import dev.lockstep.core.Sql;
import dev.lockstep.postgres.change.LockHolder;
import dev.lockstep.postgres.change.LockPolicy;
import dev.lockstep.postgres.state.StateStore;
import dev.lockstep.postgres.state.StoredState.StoredTable;
import dev.lockstep.postgres.table.DropLocks;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Answers {@link DropVote#METHOD} from pg_locks, without requesting a lock. */
record DropVoter(LocalState state, StateStore store, PrimaryEnvironment environment) {
  private static final long MAX_POLL_MILLIS = 25;

  /** A sample cannot tell whether a young transaction will become long, so this awaits each. */
  DropVote.Result voteOnDrop(DropVote.Request request) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + LockPolicy.LONG_TRANSACTION_AGE.toNanos();
    Map<String, LockHolder> remaining = readBlockers(request);
    // A long transaction that begins meanwhile will be terminated, so the first polls are short.
    long pollMillis = 2;
    while (!remaining.isEmpty()
        && remaining.values().stream().noneMatch(LockHolder::isLong)
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(pollMillis);
      pollMillis = Math.min(2 * pollMillis, MAX_POLL_MILLIS);
      Map<String, LockHolder> current = readBlockers(request);
      current.keySet().retainAll(remaining.keySet());
      remaining = current;
    }
    List<LockHolder> blockers = new ArrayList<>(remaining.values());
    if (blockers.stream().anyMatch(LockHolder::isLong)) {
      blockers.removeIf(holder -> !holder.isLong());
    }
    DropVote.Waiter waiter = request.waiter();
    return new DropVote.Result(
        blockers.stream()
            .map(
                holder ->
                    new DropVote.Blocker(request.shardId(), holder.pid(), holder.describeSession()))
            .toList(),
        waiter != null
            && environment
                .dataServer()
                .recordDropWait(
                    request.shardId(), waiter, blockers.stream().map(LockHolder::pid).toList()));
  }

  /** Returns them by transaction id. */
  private Map<String, LockHolder> readBlockers(DropVote.Request request) throws SQLException {
    Map<String, LockHolder> blockers = new LinkedHashMap<>();
    for (DropVote.Target target : request.targets()) {
      StoredTable table = state.getStored().tables().get(target.tableId());
      if (table != null) {
        DropLocks locks =
            new DropLocks(
                Sql.qualifyName(table.getNamespace(), table.name()),
                target.partitionNames().stream()
                    .map(name -> Sql.qualifyName(table.getNamespace(), name))
                    .toList());
        store
            .callWithConnection(
                connection -> locks.readBlockers(connection, !environment.primary().isExternal()))
            .forEach(holder -> blockers.put(holder.transactionId(), holder));
      }
    }
    return blockers;
  }
}
