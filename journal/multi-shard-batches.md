# Sharing a two-phase commit among inserts

**Problem.** An insert of 100 rows into a day with 6 leaves ran 6 transactions and 11 synchronous commits, for 17 rows each.

| Option | Assessment |
|---|---|
| Let each shard add the parts to its own batches | Not built. A prepared batch commits or aborts whole, so batches of different shards would depend on each other transitively. |
| Commit the parts independently | Not built. The statement would not be atomic. |
| **Group whole inserts in the gateway** | One ordinary cross-shard transaction, so recovery, read barriers and the link protocol stay as they are. Each gateway pays its own commits. |

[The benchmarks](../docs/benchmarks.md#a-spread-day) compare it with unbatched inserts. Sharing the commit and merging the rows
were not timed separately, and no other number of concurrent batches was tried.

A merged statement's error does not identify its client. Returning the whole batch to sessions would let one client with duplicate
keys disable batching, so the batch is bisected instead.

## What we had not expected

- The search for `'now'` and `'today'` in the text and the parameters took 350 of 881 samples of a gateway, and the batch itself 84.
  The pattern now runs only on text with a word that ends in "ow" or "ay". At 42,500 rows/s the gateways used 1.2 cores before
  (one run) and 0.7 to 0.9 afterwards.
- A dry run named every prepared transaction as a blocker, and a spread day always has some. It now requires an age of 1 s.

**Not done.** Rendering the per-shard statements, which a batched insert does not use, took another 111 samples.
