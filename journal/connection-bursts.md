# The connections that follow a failover

**Question.** [At full size](steal-aware-profile.md#what-stands-in-the-way), a new primary on a saturated 2-core host served almost no client for 50 s. Do the gateways' own connection attempts keep it from recovering?
That needs a host whose two processors also pay for the network: one triple, and six gateways on a fourth host.

**They do.** I killed the primary during a rewrite with 630 writes and 54 cross-shard reads a second, and started three busy loops on each other host. The gateways logged the same failure as at full size. A thread dump of the
successor had over 800 threads in socket reads, 143 in `acceptTls` and 702 without a frame of ours. Its promotion alone took 12 s.

A gateway allowed two concurrent handshakes with a primary, but a client that had waited for a second connected regardless, so that a hanging attempt could not block it. On a slow host every waiting client did so.
Those handshakes shared the agent's processor time, all timed out after 10 s, and were repeated.

**A wrong guess:** I first blamed the outgoing moves that the failover had restarted. This cluster had none.

## Options

| Option | Verdict |
|---|---|
| Hand over only to a host with idle processors | During a change no host has any, and a crash causes the same stall |
| Let one more attempt start each second | Six gateways would still offer more handshakes than such an agent completes |
| Never exceed two. Waiters take released links, and share the failure of an attempt. | Chosen. A hanging attempt ends with its timeout of 10 s, or when the failover closes the link. |

## Result

The same faults without the rewrite and the writes: 1,200 `pgbench` clients send 54 cross-shard reads a second. The builds differ only in this change, and alternated.

| Build | Seconds from the kill until a read succeeds |
|---|--:|
| `db101483` | 39, 50, 47 |
| With the limit | 10, 14, 19 |

The busy loops took half of each host and ended after 55 s. I did not examine why the times rose from run to run.

**Still unlimited:** the connections for cancel requests, and the agent's own attempts to reach PostgreSQL after a wait of one second.
