# Streaming reads and the in-place swap

## Problem

The swap needs ACCESS EXCLUSIVE, and cannot wait after the decision. It terminated two kinds of reads that had already
returned rows: one that was under 500 ms old at the vote, and one that started between the vote and the swap.

## Choice

The vote waits for every transaction that is open when it starts. For later reads, only the last option was built;
the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Hold every new read until the vote ends | Point reads wait for the slowest shard. A cross-shard read that is open on one shard and held on another blocks the first shard's vote. |
| Hold only a large result, before its first row | The same cycle for large reads. Each held read also occupies a pooled connection. |
| Spool the remaining rows at the swap | Writers wait for as long as the query runs. |
| Buffer a small result, and abort a large one before its first row | Chosen. The gateway's existing retry rolls back all shards, so there is no cycle, and it handles cancellation. |

The agent decides at the first row, not at admission. The read then holds its locks, so either the vote sees it or it
sees the vote.

The cost: a large read executes up to its first 256 KiB about 20 times a second while the vote is open.
