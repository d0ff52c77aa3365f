# Measured cost of the fixes on the write path and in the copy

`cf2a13c9` against `caf7a200`, which has the wait for prepared transactions (clients-1), the assertions in the row mapping (windows-3,
change-3), the rehearsal of the swap and the row size check of moves (moves-5). One otherwise idle machine with 32 cores, 6 shards of
3 replicas, a new cluster for each run, three alternating runs.

| Measure | `cf2a13c9` | `caf7a200` |
|---|--:|--:|
| `bench writes --leaves 6 --partitions 3 --rows-per-insert 100 --connections 200 --rates 300,500 --seconds 12`, at 500: p50, ms | 20.0, 21.0, 23.4 | 20.2, 19.6, 21.4 |
| The same: p99, ms | 36.1, 37.9, 42.2 | 38.4, 35.1, 37.9 |
| `ALTER … TYPE bigint` of 3 million rows in 6 partitions, without load, s | 5.9, 4.8, 5.0 | 5.7, 4.8, 5.0 |
| `move` of one of those partitions, s | 6.5, 6.7, 7.1 | 7.0, 6.9, 7.0 |

Each median lies within the old commit's range. The writes are mostly inserts, which do not wait for prepared transactions, so this does
not measure reads beside cross-shard commits.

`a5efff17` against `fb3820ec`, which adds the mirror's pending deletes, the routine state checks and the further deadlines. The same
machine and method.

| Measure | `a5efff17` | `fb3820ec` |
|---|--:|--:|
| `bench writes --partitions 6 --connections 200 --rates 5000,10000 --seconds 10`, at 10,000: p99, ms | 9.3, 8.5, 8.8 | 9.2, 9.4, 8.7 |
| A copy of 3 million rows, s | 7.0, 5.1, 5.1 | 5.9, 5.0, 4.8 |

`cf2a13c9` against `0cb031fc`, which has all fixes above, runs deferred checks as a statement of their own, and looks up the routines
that a transaction calls. The same machine and method; `pgbench -M prepared -c 16 -j 4 -T 8` updates one random row of the 3 million in a transaction block.

| Measure | `cf2a13c9` | `0cb031fc` |
|---|--:|--:|
| `bench writes` as above, at 10,000: p99, ms | 8.6, 8.1, 8.1 | 7.8, 9.1, 8.2 |
| A copy of 3 million rows, s | 6.3, 5.0, 4.6 | 6.1, 4.9, 5.0 |
| `pgbench`: mean latency, ms | 4.5, 4.4, 4.2 | 4.8, 4.9, 5.0 |
| The same, if the update calls a PL/pgSQL function | 4.2, 4.1, 4.4 | 6.6, 6.5, 7.1 |

Autocommit writes and the copy are unchanged. A transaction block takes 12% longer, and 57% if it calls a user-defined function.
