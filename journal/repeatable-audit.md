# An audit that stays in the repository

## Problem

The tools of the [earlier audits](final-audit.md) were not kept. Moves, hidden columns, hash partitions and membership changes
came later, and adopted servers were never audited. [`bin/audit`](../docs/audit.md) covers them. Its author wrote none of
Lockstep's code before the two fixes below, but read the chaos command's shard checks to learn the shards' state tables.

## Results

Six shards and PostgreSQL 15 on one 32-core machine, whose load average was between 40 and 190 from other work. Changes therefore
took 10 s or more, and a run has few of them. **No run found a lost write, a wrong answer or a mixed schema.**

| Options | Operations | Committed, aborted | Kills and pauses | Failed checks |
|---|--:|--:|--:|---|
| none | 301,653 | 21, 4 | 28 | none |
| `--seconds 600` | 740,244 | 60, 8 | 61 | P9: four errors `57P03` (finding 1) |
| `--adopted` | 158,146 | 11, 6 | 22, and 10 server crashes | P4: one UNKNOWN (finding 2) |
| `--fixed-membership --clients 128 --seconds 330` | 515,212 | 14, 1 | 25 | P4: two UNKNOWN (finding 3) |
| none, after the three fixes | 289,025 | 26, 2 | 26 | none |

The commits include the moves of `rebalance` and `remove-shards`.

At `03c254a`, one default run (297,704 operations) and one with `--adopted` (187,903) passed all 31 checks.

## Findings

1. **An insert got the undocumented `57P03`.** Its gateway had not seen the new partition when the quorum was lost. The refusal is
   correct, but clients retry only `40001`, which it now is. `RouterTest` covers it.
2. **UNKNOWN with all five metadata replicas up.** A replica delays a final state by 2 s while a shard node is paused. The client
   abandoned each replica after 0.7 to 1.6 s, and the next began its own delay. By that schedule the client returned to the
   first after 4.8 s, and the audit's `--quorum-timeout 5s` expired. A query now also accepts the late response of an earlier
   attempt (`HedgedCallTest`); the new delay was not measured. Commands such as `cancel` keep the old schedule, so that none stays in
   flight longer after its caller has returned.
3. **The audit missed a real quorum loss of 10 s.** It sampled `cluster status`, which waits for a quorum before it probes the nodes.
   It now records the quorum losses that it injects. On a cluster with other faults, a slow reply counts as one.

The coordinators' logs also had an `IndexOutOfBoundsException` for progress requests after `remove-shards`, which `e2d7165` fixes.

## Open

- `rebalance` took 61, 115 and 176 s under faults, and no `ALTER` runs beside it.
- `cluster undrain` of a node that is starting prints `Method not found: lockstep/SetDrained`. Repeating it works.
- A late handoff logs a negative timeout: `the drain did not complete within -N ms`.
