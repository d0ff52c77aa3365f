# 4,000 connections

The documented limit had never been tried. 4,000 psycopg connections over TLS opened, the next one got
53300, and 4,000 concurrent UPDATEs took 1.5 s. Reads were different.

| All 4,000 clients at once | Before: time, live heap | After |
|---|---|---|
| Read by key, on one shard | 15.8 s, 338 MB | 1.7 s, 221 MB |
| Aggregate over three shards | 20.3 s, 528 MB | 4.3 s, 238 MB |
| Read 120 kB | The gateway ran out of memory | 3.4 s, 354 MB |

Each row is one run at a load average of about 50. In the last one before the fix, an agent also missed its
health probes, and its shard failed over.

Writes share one link, but every reader opened a session link of its own, and then waited in the agent
for one of 150 PostgreSQL connections. That was up to 12,000 TLS handshakes, and 36 kB for each link. Each
client also kept the output buffer of its largest result.

| Option | Outcome |
|---|---|
| Multiplex sessions over one link | Rejected: it needs flow control per session, which TCP provides now |
| A fixed number of links per shard | Rejected: a cross-shard read can need a second link on the same shard, so a full pool deadlocks |
| Only a client's first link queues, up to the shard's session count | Chosen |

With 120 shards the admitted clients could still open 18,000 links, so all links together also have a
quarter of the heap. At that bound the gateway closes idle links, and then refuses with 53300.

A 4 KiB read buffer instead of 16 then took the idle heap from 181 to 127 MB. What remains is the JDK's
TLS buffers, which grow to the largest record and never shrink: after every client had sent 20 kB and
received 120 kB, 509 MB of the 768 MB heap were live. 4,000 clients that each requested 100 MB and read
nothing held 442 MB, and the gateway served again once they had closed.
