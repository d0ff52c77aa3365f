# Dependent objects and convergence

## Dependent objects

`adopt` refused a table with a view, trigger, foreign key, policy, statistics object or publication, and one that was added
later blocked even an in-place change. Its report stopped after ten lines, which inherited and internal triggers filled.

The swap already defined most of these objects again, for direct DDL during a copy. The check therefore moved from adoption
to each change's preflight, where the strategy is known. Publications needed one more script: drop the retired table and add
the new one in the swap's transaction. A subscriber matches tables by name, so it needs no refresh.

An in-place swap runs the statements after the decision, where a failure would block the shard. Options for detecting that earlier:

| Option | Cost |
|---|---|
| Run the statements on the live table and roll back | ACCESS EXCLUSIVE in every preflight and vote |
| Clone the dependent objects onto the empty copy | A script for every kind, including those that the agent's role cannot create |
| Collect the dropped and retyped names from the statements, and look them up in `pg_depend` | One query; refuses `CASCADE`, which PostgreSQL would accept |

`DependentConflicts` is the third.

`FOR ALL TABLES` first looked like an obstacle for copies only. It also publishes the agent's state tables, which no subscriber
has, so adoption still refuses it.

The acceptance test found a fault outside the engine: 800 concurrent gateway inserts fired a statement trigger in only 192
transactions, because the agent batches writes and merges inserts. Writes that reach a user's trigger now run in their own
transactions. The cost in throughput is not measured.

## DEFAULT partitions and other schemas

The engine works on the partitions that PostgreSQL has, not on the catalog's, so a DEFAULT partition needed no copy path. It stays
outside the catalog's ranges: several servers can have one, and each can hold any key. Routing inserts to one of them was not built,
because no server can enforce the primary key against the others.

A job that splits the DEFAULT partition deletes rows from it and attaches them as a new partition. The copy's DEFAULT partition keeps
those rows until its log is replayed, so the same ATTACH fails there. Waiting for the replay does not cover a partition that is
detached for its bulk copy, whose CHECK constraint has the old ranges. The agent therefore drops that copy first and starts it again last.

A partition's schema is read from `pg_class` when it is needed (`PartitionNamespaces`). A running build is reloaded
after `SET SCHEMA`. The
shadow keeps one namespace, so names must be unique across the table's schemas.

## Convergence

| Option | Result |
|---|---|
| The same `IF NOT EXISTS` statements on all shards | All shards use one strategy, so servers that are already migrated would be copied too. |
| One plan for each group of equal servers, inside one change | Chosen. The protocol is unchanged, and an agent selects its plan when it opens the change, also after a failover. |

A table must be in the catalog before it can have a change, but its servers then have no common schema. It is adopted with an
empty schema, which gateways and `alter` refuse, and the commit supplies the first one. That needs no additional state.

`ChangePlan.shardPlans` is an optional field. The outer plan's statements are display text and not SQL, so an agent of an earlier
release, which ignores the field, cannot run another group's statements.
