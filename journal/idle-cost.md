# An idle cluster polled as often as a busy one

## The problem

An idle local cluster of 120 shards used 6.2 cores a minute after its start; an earlier trial had shown 11.
The figures here are the scheduler's run times of all threads over 20 s. Other work shared the 32 cores, and each is one run.

| Cores | Before | After | 20 s later |
|---|--:|--:|--:|
| Agents: virtual threads | 2.34 | 1.36 | 1.33 |
| Agents: gRPC's event loops | 1.02 | 0.34 | 0.34 |
| Agents: the C1 compiler | 0.48 | 0.53 | 0.20 |
| Agents in all | 4.06 | 2.42 | 2.02 |
| Metadata | 1.19 | 0.59 | 0.58 |
| PostgreSQL | 0.61 | 0.45 | 0.45 |
| Coordinators and gateways | 0.37 | 0.22 | 0.22 |
| **All** | **6.2** | **3.7** | **3.3** |

We had expected the metadata's linearizable reads to dominate, as they do on three shards. On 120 the agents do. An RPC costs an idle
agent over a millisecond, because its code stays in the interpreter or in profiled C1 code. So the count of calls matters, not their size.

## The changes

They were measured together; the counts follow from the intervals, and the RPC metrics showed 169 queries a second in all, and one probe per node.

| Change | Calls per second on 120 shards | What it costs |
|---|---|---|
| An idle primary renews its serving lease every 1.5 s | 240 to 80 queries | The lease lasts 2 s, so it stays valid. If a renewal is late, a read confirms replication instead, as before. |
| The isolation monitor accepts any query's result | 60 to 0 queries | Nothing: it still queries 2 s after the last result. |
| The summary has a hash of the primaries, and a gateway fetches the topology only when that changes | 20 to 10 queries, none of which is large | One more query after a failover |
| A node whose shards are all idle is probed every 960 ms | 480 to 125 probes | The failure of an idle shard is detected up to 750 ms later. |
| An idle primary queries PostgreSQL every second | 960 to 240 statements | Likewise |

A shard with a client, a gateway's pooled session or a change keeps the earlier intervals, and so do the probes of its standbys' nodes.
On the idle cluster, the election began 1.2 s after the SIGKILL of an agent, and 2.2 s after the command that paused another node had returned.

The default cluster of three shards went from 48 to 33 metadata queries a second, and from 0.63 to 0.54 cores. Its probes are unchanged:
the longer interval applies only above 31 nodes, because 12 probes a second are not worth a later detection.

## Not done

| Option | Why |
|---|---|
| No lease for an idle primary | It saves the remaining 80 queries, but the first read would wait for a replicated commit, and no catalog would arrive unasked. |
| The coordinator's view every 250 ms between changes | It saves 6 of a small cluster's 33 queries, and delays the start of every change by 75 ms on average. |
| One timer for all of an agent's tasks | Its carrier and timer threads wake 120 times a second. A sampled profile of three agents was flat across the tasks, so we expect under 0.5 cores. |
| One event loop and one carrier thread in every process | 0.72 instead of 0.84 to 0.90 cores on three shards, just after their start. It would serialize the TLS handshakes of a large cluster. |
| Fewer SCRAM iterations for the connection probe | A wrong guess: they are already 16. |
