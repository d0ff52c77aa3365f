# A lease that outlasts an overload

## Problem

With about four busy shards per core, the lease changed hands without a fault, and no node held it for 14 and 42 s.
The timeouts were fixed: 2 s for a holder that does not answer, 6 s for one that does, and resignation after 5 s.
Each successor fences every shard, so it starts with more work than the holder that it replaced.

## Options

| Option | Assessment |
|---|---|
| Raise the priority of the control processes (`caef965`) | Needs `CAP_SYS_NICE`, and helps only local clusters. Removed. |
| One long timeout | Not built. Every silent loss of the holder's host would delay shard failovers by that much. |
| Double the timeout after each takeover | Not built. It never prevents the first takeover, which aborts a change under `--recovery abort`. |
| Four times the longest recent wait for a renewal or takeover | Chosen. It covers both, and `FailureDetector` already uses such a rule for shards. |

The peak decays over 2 minutes. A holder that has answered a probe gets the maximum, 15 s, and resigns only after 20 s.
A closed port still means a takeover after 0.5 s. The cost: a holder that is cut off from the metadata but not from the
candidates is replaced after 15 s instead of 6 s, and so is one that is paused just after an overload.

## Results

| | `373a502` | Now |
|---|---|---|
| `LeaseTest`: every holder stalls for 7 s at a time, for 10 minutes | 187 takeovers | At most 2 |
| `LeaseTest`: stalls grow from 1 to 8 s | 20 takeovers | 0 |
| 12 shards on 3 cores, 100 clients, no priority | 1 takeover in 3 changes | 0 in 5 changes |

The last row is one run each on a shared machine, too few to estimate a rate. In the second, 45 commands timed out after 2 s,
so a renewal now gets 10 s; that was not measured separately. A sudden first stall of over 2 s still causes one takeover.
