# HASH and LIST partitions

**Problem.** Today's range partition takes all writes on one shard. Spreading it needs a second partitioning level, but the
change engine, the verifier and the catalog rewriter assume one.

## How a shard stores the leaf of a range

| Option | For | Against |
|---|---|---|
| A real two-level hierarchy | Any number of leaves per shard; exact catalog queries; nested tables could be adopted | About 40 files read the hierarchy, and index attachment becomes recursive. Not built. |
| A range partition of the table, checked by the gateway | No cost per row | A direct insert into the leaf, `MERGE`, `ON CONFLICT DO UPDATE` and key updates could each store a row where no query finds it |
| **A range partition with a CHECK on the hash** | The engine keeps one level, and PostgreSQL rejects every misplaced row | One leaf per range and shard; catalog queries show the stored form |

`satisfies_hash_partition` needs a hash-partitioned parent, so the CHECK computes the row hash from the type's extended hash
function in `numeric`. Its cost per row has not been measured. A table that is hash-partitioned as a whole is stored natively.

The rules for a subpartition key (in every unique key, no type change, no drop) are not reimplemented. Planning runs the statements once
more on a scratch table with a partitioned partition, and PostgreSQL raises its own errors. The plan records the checked column, and
the metadata rejects a plan without it; that closes the race with a table's first partitioned range.

## The hash

`PartitionHash` implements lookup3 with PostgreSQL's seed. `DiscreteKeyDifferentialTest` compares the leaf of about 22,000 rows
with plain PostgreSQL, for all integer types, texts of 0 to over 70 characters, and uuids.

## What did not work as expected

- A detached partition carries a CHECK that lets `ATTACH PARTITION` skip its scan. For a hash partition that condition contains the
  parent's object id, and a move drops the parent that it was derived from. It now names the live table.
- That avoids the scan only if the live table remains the parent, and not for text keys; the presumed cause is that a parsed call has
  an input collation and the partition constraint has none. Moving a leaf of 500,000 rows read 1,001,168 rows sequentially on the
  target with a `bigint` key, and 1,504,179 with a `text` key. `--relocate auto` therefore does not move such leaves.
- A partition that was created during a copy received only the parent's constraints in its shadow; it now receives the leaf's CHECK too.
- The planner's probe partition was `DEFAULT`, which a hash-partitioned table cannot have.

## Repeated names on adopted servers

Only hash and list partitions may repeat a name. Earlier releases logged, and rejected, commands that repeat a range
partition's name, and the replay of such a log must reach the same result.
