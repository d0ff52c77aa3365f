# Streaming a partition through COPY FREEZE

## Problem

`INSERT ... SELECT` chunks log one WAL record per row, and the following `VACUUM (FREEZE)` writes every page
again. `COPY ... FREEZE` logs one record per page and leaves it frozen and all-visible. It requires that its
own transaction truncated the table, so a partition gets one stream, without checkpoints inside it.

## Design

- The reader runs one binary `COPY (SELECT ...) TO` per 512 KiB, admitted by `Throttle.awaitChunk`. The agent
  joins these files into one `COPY FROM`. One query for the whole partition would be simpler, but could not
  end at a known block.
- So a stream can commit at any chunk boundary, and records its blocks as one ordinary chunk. It does that
  after 2 s without input, when a rate limit is set, and when `UpdateRate` becomes high
  ([short snapshots](short-snapshots.md)). No stored format changed.
- Every failure falls back to chunks, which also find a rejected row's key. Only the first attempt streams, so
  crashes cost at most one stream per partition.
- Binary COPY applies no cast: it would read an `integer` as a `real`. The types of the conversion must equal
  those of the columns and be on an allowlist.
- An older snapshot sees frozen rows. A row that changed after the copy is replayed in a later transaction,
  so a stale writer still gets 40001 from the mirror. The drain and the verification are unchanged.

## Measurements

`FrozenCopyBenchmark`: three partitions of 1,000,000 rows get a generated column and a second index, from Begin
to READY plus a checkpoint (not timed). PostgreSQL 15, 128 MB of shared buffers, four workers, no standby and no
clients. The 32-core machine had a load average of 80-95, so times are unreliable. Runs alternated; the first includes JIT warm-up.

| | Time, s | Backend CPU, µs/row | Agent CPU, µs/row | WAL, bytes/row | Disk, bytes/row |
|---|--:|--:|--:|--:|--:|
| Stream | 16.1, 13.3, 13.5 | 11.2, 10.3, 11.0 | 3.2, 1.3, 1.1 | 117 | 392, 384, 384 |
| Chunks | 16.4, 15.6, 14.0 | 10.4, 10.1, 10.3 | 1.5, 0.8, 0.6 | 181 | 587, 579, 575 |
| Stream, agent restart after 800,000 rows (one run) | 17.9 | 12.4 | 1.3 | 187 | 591 |
| Chunks, the same | 14.7 | 11.1 | 0.8 | 182 | 573 |

The stream saves 35% of the WAL and 33% of the disk writes. We expected it to save CPU time too; it costs about
10% more, and the difference in time is within the noise. The restart cost about what streaming three partitions saves.

Not measured: client latency, standbys, the stream's `backend_flush_after = 256kB` by itself, and a single
partition, which chunks copy on up to four backends.

A stream holds its transaction id until it ends. Meanwhile no dead row of the database is pruned, and the
vacuum of a partition that was copied in chunks cannot freeze it.

## Dropping the retired table

One `DROP TABLE` frees all files of a shard in one commit, which each standby replays as one record. Partitions of
16 MiB or more are now dropped one per transaction, with a delay of 1 s per GiB; that rate is not from a
measurement. A drop of the parent that is rolled back comes first: otherwise a view on the parent would lose its
rows before it stopped the cleanup.
