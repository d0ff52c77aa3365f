# The dashboard and the metrics

**Where it runs.** In the coordinator, the page would die at the takeover that it should show. As a
command, it would need the cluster's client key on each viewer's machine. Gateways are stateless, are
reachable by clients and measure write latency, so each serves it. It is read-only, and uses the JDK's
HTTP server and plain JavaScript modules: four resources did not justify a framework or a second build.

**It does not use the status call.** Status for an unknown id writes an ABORTED tombstone, so a link to a
planned change would have aborted it.

**Tokens, not cookies.** A browser sends a cookie to every port of a host, and local clusters share one.

**Latency.** Each gateway keeps 600 one-second increments of its Prometheus histogram, and the dashboard
sums the buckets. Quantiles of different gateways cannot be averaged. On a loaded machine the page showed
a p99 of 10 to 26 ms in three samples of a change for which the load generator measured 27 ms; the
generator also counts the time before a request reaches the gateway.

**One request per panel.** At 120 shards and 2,000 partitions, under faults and CPU saturation:

| Resource | Median | Maximum | JSON | Compressed |
|---|---|---|---|---|
| One change with its partitions | 0.3 to 3.0 s | 8.9 s | 263 kB | 21 kB |
| Nodes | 3.5 s | 10.9 s | 110 kB | 7 kB |
| Write latency | 0.04 s | 3.1 s | 29 kB | 4 kB |

A paused node costs a 5 s probe timeout, so a single request would have frozen the whole page.

**What the map revealed.** The bar showed 61% while 463 of 2,008 partitions were ready: shards that had
not reported were missing from the denominator. They now count as average shards at 0%. The map also
showed the busiest partition finishing before 18 cold ones.

**Metrics.** JVM metrics register at the first scrape, so that 120 agents that nobody scrapes do not load
their collectors. The error counter allows 200 SQLSTATE labels, because a client can raise any code.

**The runbook** was checked by running its shell examples on a 3-shard cluster. The rolling restart of 13
nodes between two development builds took 150 s, and the change that was running committed. Writing it
showed that no command told when a restarted node had caught up, hence `cluster wait`. A real
Prometheus scraped all 13 nodes, and the five alert rules for lost nodes became pending after we killed
three metadata replicas and a shard node.

[This screenshot](dashboard-chaos.png) of release 0.1 shows 120 shards and 2,032 partitions under injected faults.
