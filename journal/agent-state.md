# The agent's memory is an image of its database

## Problem

The data path asks on every statement whether the shard may serve a schema version. That answer must
come from memory. But a swap's COMMIT can fail ambiguously: the connection breaks, and the namespaces
may or may not have been exchanged. If memory then says "old version" while PostgreSQL has the new one,
an old-version statement runs on the new schema.

## Options

These were compared by reasoning, not by measurement.

1. Update memory after each step succeeds, and handle ambiguity per step. Four steps, table creation
   and partition drops would each need a recovery branch that almost never runs.
2. Check the version in SQL in each client transaction. Correct, but one more index lookup on every
   one of 60,000 writes/s.
3. Never write memory directly. After every durable write, read the state tables again; after a
   failure, first take the state row's lock, which waits for the transaction in doubt.

Option 3 was chosen (`LocalState`). Start-up, failover and an ambiguous commit are then one code path.
It costs three small queries per transition.

## Details that matter

- Between a swap's commit and the read, memory is stale. The swap therefore revokes the lease on the
  source version before it reopens the gate, so that statements of either version wait for the read.
- Lease renewal and the transitions run on separate threads. Otherwise a Prepare that waits for a lock
  would let the serving lease expire.
- Steps commit locally and confirm replication afterwards, before they report. A commit that waits for
  a standby while it holds a table lock would stall every writer.
- The shard's view carries its own slice of the catalog. The first design fetched the whole catalog
  separately: 120 reads of 2,000 partitions at the instant of COMMIT, and a window in which the catalog
  was newer than the decisions that the shard had seen.
- A partition drop that waits for a long reader must not stop the shard from serving the newer catalog,
  so "servable" and "applied" catalog versions are separate.
