# Lease fencing, as Lockstep uses it

## The problem

A coordinator that is paused for 30 s wakes and believes that it still leads. No timeout prevents
this, because the pause can fall between the lease check and the send. So the lease provides only
availability, and the receivers provide safety by checking the epoch.

## Why the epoch is checked three times

| Check | What passes without it |
|---|---|
| In the metadata state machine | An old leader with all yes votes writes COMMIT before its successor writes ABORT |
| A linearizable read by the shard, after the step arrives | A shard that missed the `Fence` accepts the old epoch |
| Under a row lock, in the step's transaction | A step validated before the takeover waits for a lock and applies after the successor's steps |

The third looked redundant. It is not rare: in the first 39,255 simulated seeds, 9,533 steps were
rejected by the read and 4,633 more only in the transaction (the simulator's lock waits are long).

## The lease has no expiry time

| Option | Problem |
|---|---|
| An expiry timestamp in the record | Compares wall clocks; a clock jump causes or prevents a takeover |
| The Raft leader expires the lease | Puts a timer into the state machine, restarted at every election |
| A renewal counter, replaced by compare-and-set after 1.5 s without change | A log write every 300 ms |

The counter was chosen: it uses one monotonic clock, and the simulator can feed the coordinator
random wall-clock values. Measured on real processes, SIGKILL to the next grant: 1,664 and 1,687 ms.

The renewals also drive the *quorum clock*. The shard and vote timeouts must count only time with a
quorum and survive takeovers. A counter that each committed renewal advances does both, and needs no
further record. One renewal adds at most 1 s, or the first one after an outage would add the outage.

## One timeout was wrong in both directions

The first 120-shard demo, at a load average of 250 on 32 cores, had 5 takeovers without a fault, while
every real crash cost the full 1.5 s. A candidate now probes the holder after 0.5 s without a renewal.
A refused connection means takeover at once; no answer, after 2 s; a holder that answers gets 6 s,
because slow metadata writes would delay a successor just as much.

| Fault | Fixed 1.5 s | With the probe |
|---|---|---|
| SIGKILL | 1,664 ms, 1,687 ms | 707 ms |
| SIGSTOP | Not measured; the same path as SIGKILL | 2,286 ms |

## Details that were easy to get wrong

- A candidate counts only time during which its own reads succeed. Otherwise each metadata election
  ends in a takeover, which under `--recovery abort` aborts a healthy change.
- A new holder inherits the set of unreachable shards. Starting from an empty set restarts the 45 s
  timeout at each takeover, and P4's 60 s no longer holds.
- A holder that cannot renew for 5 s gives up its epoch and acquires a new one. Without this,
  `--recovery abort` would depend on which candidate happens to win after a quorum loss.
- A new step does not wait for the previous call to the same shard. An `Abort` would otherwise wait
  up to 5 s behind a blocked `Prepare`.
