# Shedding load without failing a pause

**Problem.** A write queue accepted 32 MiB, and a client waited 10 s for a session, so an overload cost every client seconds.
A swap or a failover builds an equally long queue, which must not fail.

| Option | Assessment |
|---|---|
| A fixed length | Every pause reaches it, and the right length depends on the statements |
| A deadline for each request | Fails the writes that waited for a failover, and reports the error only after the wait |
| Dropping the oldest requests, as CoDel does | Fails a single burst of many clients, which would have drained |
| **Refusing arrivals once a second of service leaves older requests queued** | Needs no knowledge of the cause of a pause |

The options were compared by reasoning. `LoadShedderTest` simulates twice the capacity: the queue settles at 250 ms of work, and
the server never idles.

The cost is that shedding starts about two seconds into an overload, and requests from before then still wait. Fewer than 256
waiters are never shed, however slow they are.

On a real cluster, 3,000 clients with inserts of 100 rows caused refusals from both of the gateway's queues, and no refused row was
stored. That run says nothing about latency: the machine's load average was over 200, and most statements failed with 53200, because
1,500 connections that each prepare such an insert exceed a gateway's memory budget.
