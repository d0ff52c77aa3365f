# How long a gateway waits for a silent peer

The [final audit](final-audit.md) saw two waits that exceeded the documented bounds. Both were reproduced
with psql on 3 shards and 2 gateways in a network namespace. Each figure is from one run on a loaded machine.

## A partitioned client

TCP keepalive closed a client's socket after 11 s of a partition, and the reset was lost. A client whose
request had been acknowledged had nothing to retransmit, so it never learned of the close. The chaos
command cannot show this, because its proxy's kernel answers keepalives.

| Option | Outcome |
|---|---|
| A keepalive timeout of 5 minutes | Rejected: a dead client keeps its row locks for 5 minutes instead of 11 s |
| Disable keepalive around each statement | Rejected: two more system calls per write |
| Once a second, enable keepalive only on sockets that have a blocked reader | Chosen: the poller already records that reader, so a request does no additional work |

These were compared by reasoning. A handler that is not reading gains nothing from keepalive. While it is
reading and its output is acknowledged, the peer must send next, and then receives a reset.

With `keepalives=0` in the client, and nftables dropping the SQL port's packets:

| | Before, 12 s partition | After, 120 s partition |
|---|---|---|
| A client that waits for `pg_sleep(20)` | No reply; stopped after 54 s | Reply 5 s after the partition |
| Another gateway's wait for a row that an idle, partitioned client has locked | 10.5 s | 10.4 s |

`SocketListenerTest` checks the socket option. The suite drops no packets, which requires privileges.

## A silent shard

Three waits added up. A probe needed 20 to 30 s to detect the silence. The 30 s hold started only then.
And each retry could wait 10 s for a connection. The reproduction showed a worse case than the audit:
autocommit writes open their shared link under a lock, so their connect timeouts ran consecutively.

| Option | Outcome |
|---|---|
| A deadline from the statement's start | Rejected: a read that has run for 30 s would not be retried after a failover or swap |
| Pass the remaining time to every connect and lock | Rejected: it changes every call on the write path, and each client still opens connections |
| A deadline from the shard's last reply, and no connection attempt while the shard is silent | Chosen |

The probe, which opened a TLS connection every 10 s, is removed. The agent answers the session heartbeat
instead. That heartbeat now runs for every shard, also an unused one, because a statement would otherwise
pay for the detection of each silent shard in turn. It costs one connection and one round trip a second
per gateway and shard. A statement reads the clock once more.

With all three nodes of the triple paused:

| | Before | After |
|---|---|---|
| A write in flight (40003) | 24.7 s | 20.2 s |
| A read in flight (40001) | 54.8 s | 30.2 s |
| Six writes that start 32 s later (40001) | No reply; stopped after 100 s | 30.2 s |

`BackoffTest` checks the deadline, and `UnreplicatedShardTest` the failures and the recovery.

## Reads on an open link

The audit on separate machines still measured 50.5 s for reads in flight. A session link passed its own I/O
failure on as an encoded message, which dropped the time of the last contact, so the 30 s began after the 20 s
of detection. It now throws the original exception, and `UnreplicatedShardTest` has such a read.
