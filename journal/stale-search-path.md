# A backend can keep the retired namespace on its search path

## Problem

`noInsertReachesOnlyARetiredTable` (64 writers, 100 swaps) failed on PostgreSQL 18: one insert reached the
retired table, whose trigger refused it with 40001. No write was lost, but a read on that connection would
have returned the retired rows.

## Attempts

1. The first guess was that the test was wrong, because its writers bypass the agent's gate. With an
   advisory lock as the gate it failed again, in one run of one. So a statement that never touches the
   table, here the lock call, is enough to damage the connection.
2. With ten times the statement rate, 80 swaps produced no failure. That fits a backend which recomputes
   its path after a long idle period: if the rename's invalidation arrives during the computation, the
   result is marked valid all the same. This was an inference at first; see below.
3. A second catalog update after the swap would only narrow the window, so it was not built.

## Decision

After every swap, the agent assigns `search_path` again on each connection, once its next statement has
passed the gate. It first takes a new lock, because an open transaction would otherwise process the
invalidation during that very recomputation; a model's independent review found that gap in the first
version. The cost is one round trip per connection and swap.

The test now has two forms. Gated writers do what the agent does, and may see no error, as before. Ungated
writers, which no managed table has, may see only 40001. Both compare the row count with the commits. The review
judged this weaker than the old test: the ungated form tolerates 40001, and the gated form repeats the
agent's statements instead of running the agent.

## Establishing the cause

- **Observation.** We ran the original workload for 700 swaps on PostgreSQL 18, and queried each failed
  connection in its next transaction. There were 5 failures. In all 5, `search_path` named `lockstep_t1`
  while `current_schemas` returned the retired namespace, such as `lockstep_t1_r298`.
- **Source.** `recomputeNamespacePath` in `namespace.c` sets `baseSearchPathValid` after its catalog
  lookups, which overwrites an invalidation that one of those lookups processed.
- **Reproduction.** `SwapGateTest.repairsABackendThatResolvedItsSearchPathDuringTheSwap` locks
  `pg_namespace` in the swap's transaction. A backend resolves the live namespace from its cache, waits
  for the next name of its path, and resumes after the commit. A direct connection then keeps the retired
  namespace on PostgreSQL 15, 16, 17 and 18. The agent's connection reads the new table, and without the
  second assignment it reads the retired one (mutation `search-path`). The first version reproduced
  nothing, because acquiring an advisory lock processes no invalidations.

So the original test demanded of bare connections what PostgreSQL does not provide, and the product's
connections do get it.

## The strict form

`RepeatedSwapTest` runs the original workload through two gateways and an agent: 64 inserters, prepared
and naming a partition, 100 swaps, no error tolerated. It compares the ids, not only their count.

We did not expect those inserts alone to detect a missing gate reliably: the swap's lock queues them, and
the race above occurs once in 140 swaps. Two more clients therefore read and then insert in one
transaction, and must see one schema or 40001. That assertion is the one that fails under the mutation
`swap-gate`.
