# The cost of ordinary applications: transactions, triggers and sessions

**Problem.** The benchmark sends autocommit writes to a table without triggers, and those are batched. Applications do not. On one machine with
100 clients, an insert into a table with an `updated_at` trigger cost 5 to 8 times a plain one, and `BEGIN`, select, insert, update, `COMMIT`
cost 2.8 times what it does on PostgreSQL with one standby. The aims were a third and a half of that. A shard also had 132 usable sessions on any host.

## Where a transaction's time went

It took 4 round trips from the gateway to the agent, and 6 from the agent to PostgreSQL, with 15 statements that the client had not sent:

| Statements | Purpose |
|---|---|
| A probe for a transaction id, with its own Sync, after the select and after the update | A routine can write in a read. |
| `SET LOCAL statement_timeout`, `SET CONSTRAINTS`, in their own round trip | Deferred checks must be cancellable, and the commit must not be. |
| `SET synchronous_commit` | A routine can turn it off. |
| 7 statements of the reset and the restored settings, in their own round trip | A routine can leave settings, locks and temporary tables. |

Each guards against user-defined code. So does the rule that a table with a trigger is not batched. One proof can remove all of them.

## Options

| Option | Verdict |
|---|---|
| Send the reset in the commit's round trip, and prepare its statements | Not built. It needs no proof, but keeps the statements, the probes and the round trip of the deferred checks. |
| Let `COMMIT` run the deferred checks | A lock wait there could not be cancelled, also not to break a deadlock across shards. |
| Prove in the gateway | It does not know overloads, casts and domains, and a trigger's function can be replaced without a new schema version. |
| Use the check of adopted servers | Exact, but one catalog query per statement or batch, and it does not follow managed tables. |
| **One reading of the catalog per shard, valid until DDL commits** | Chosen. All DDL passes through the agent, and routines cannot define shared objects. |

`UserCode` has the names of routines and unpartitioned relations, the tables whose definitions call a routine or defer a check, and the
effects of each trigger. It is read in the background; until then statements take the general path. The agent counts each commit that can contain DDL
*before* it starts, and both a session and a batch compare that count again before they commit. A change can add code only to its mirror,
so writes take the general path from the vote to the swap, and the short one during the build.

A function can create a view or an operator on shard 0, and no command tag shows that. So that shard also
[parses the statement](bugs/view-created-by-a-function.md) for its relations. One gap remains: a use of such an operator counts as plain until the
reading expires, after at most 10 s. It matters only if the operator's routine has side effects.

## Triggers

The writes of a batch share a transaction id and a start time. `TriggerEffects` accepts a small subset of PL/pgSQL that cannot read the id.
It may store the time, but must not compare it with a stored value, which an earlier write of the same batch can have set. Tracking the time through
columns, defaults and parameters would need the gateway's analysis and the shard's together. Two simpler rules are sufficient: a new row has no
stored value, and an expression with one input compares nothing. They exclude `WHEN (OLD.* IS DISTINCT FROM NEW.*)` for updates, and upserts with
a `BEFORE INSERT` trigger, although many of those would be safe.

The gateway marks such writes by a setting, so they form their own batches, and other writes never wait for the catalog. It remembers a refusal for 1 s.

## Sessions

A standby stops replaying if its `max_connections` is below its primary's. A value from each host's own memory would therefore break replica sets of
unequal hosts, and raising it would break a rolling upgrade. So the host that creates a shard chooses it, and every copy reads it from the
control file. Existing shards keep 200; raising theirs needs standbys that restart by themselves when they replay the new value.

## Results

CPU time of all servers per operation, in µs: pgbench with 100 prepared clients, one gateway, two shards of three replicas, TLS and fsync. Each version ran
three times, alternately, on a new cluster, for 4 s after a warm-up of 6 s; the transaction ran twice per cluster. The 32-core machine was shared, at a load
of 24 to 33. The new version also has the larger batches of the write path, which account for a part of the trigger's gain that was not separated.

| | `31357960` | After | Ratio of the medians | Aim |
|---|--:|--:|--:|--:|
| Insert with an `updated_at` trigger | 469, 502, 544 | 76, 88, 104 | 0.18 | 0.33 |
| `BEGIN`, select, insert, update, `COMMIT` | 817 to 939, median 886 | 628 to 799, median 709 | **0.80** | 0.5 |
| of which PostgreSQL, agent, gateway; medians | 534, 187, 164 | 384, 161, 165 | | |

**The transaction misses its aim.** The guess had been 0.6 to 0.7. What stands in the way is the number of socket writes, not the statements. A profile after
the change has 36% of all samples in the kernel and no Java method above 1%. The gateway's 9 writes and the agent's 8 cost about 19 µs each, which is
the floor of a TLS echo server, and together three quarters of the aim of 443 µs. None of these was built:

- Multiplexing a gateway's session links on one connection, which could share 8 of the 17 writes among clients under load.
- Omitting the Flush after the Bind of a read by a unique key. It exists so that a long read leaves the table's gate early.
- The short commit for transactions on several shards, which still run their deferred checks and resets separately.

24 clients ran such transactions and inserts on a table with a trigger, through a rewrite, the kill of a primary and a rewrite with moves.
Of 46,710 acknowledged operations none was lost or partial, no read was stale, and the trigger fired once per write. 9 got `40001` and 7 `40003`.

600 prepared clients with 50 ms transactions reach 9,700 a second on a shard with 750 sessions (one run; the limit is 12,000). Before, they hung,
and without prepared statements reached 2,020.
