# A second migrator blocked the index build of the first

- **Found by:** A model tester, with two instances that take an advisory lock at start-up.
- **Cause:** The waiter's statement has a snapshot, for which the concurrent index build waits. The holder waits for the change in its
  gateway, which no shard knew.
- **Fix:** A node with lock waits asks the gateways which clients wait for a change (`GetChangeWaiters`). A wait for such a client is a wait for
  the migration, so the waiter is cancelled and repeated with a new snapshot.
- **What failed first:** That repetition closed the shard session, which ends a client that is pinned for advisory locks. A pinned session now
  gets an SQL error, which the gateway recognizes. These repetitions also no longer count toward the 30 s of a failover.
  With three waiters one got `40P01`, because its cycle led through another waiter. Every cycle through a migration now causes a repetition.
- **Rejected:** Cancelling every lock waiter that delays a build. It needs no RPC, but fails transactions that are on no cycle.
- **Cost:** Each partition's build on that shard waits for seconds: 20 small partitions took 110 s beside six waiters, on a shared machine. A waiter that has used the shard earlier in its transaction gets `40001`.
  A repeated statement takes again any session-level lock that it took before its wait.
- **Test:** `SchemaStatementTest.secondMigratorWaitsForTheIndexOfTheFirst`.
