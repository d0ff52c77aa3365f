# The cost of statements in a session

A transaction of 1,000 single statements had taken 3.2 s through a gateway and 0.17 s on PostgreSQL, at
a load average over 170. The guess was thread wake-ups.

## Method

One client over TLS, 3 shards of 3 replicas, PostgreSQL 15, on a shared 32-core machine at a load average
of 35 to 70. Latencies varied by up to 2x between runs, so the evidence is what `/proc/PID/task/*/schedstat`
and `io` count per operation. A scratch build could turn each change off at run time; variants alternated,
three runs each, and the tables have medians. Plain PostgreSQL had no TLS and no standby.

## The floor

A statement crosses six sockets instead of two. The least is two wake-ups and two writes each in the
gateway and the agent, and one wake-up in PostgreSQL. An UPDATE inside a transaction cost:

| | Gateway | Agent | PostgreSQL | Latency, µs |
|---|---|---|---|---|
| JDK scheduler | 4.1 wake-ups, 2 writes, 199 µs | 4.3, 2, 206 µs | 1.3, 102 µs | 705-821 |
| [Event loop](event-loop.md) | 2.5, 2, 87 µs | 2.7, 2, 97 µs | 1.4, 63 µs | 279-429 |

PostgreSQL alone took 191-254 µs beside the first row and 130-185 µs beside the second, which ran at a
lower load. So the guess was right: this case had no spare round trip, and the poller doubled the
wake-ups. Most of the original 18x was the overloaded machine's wait for a core at each of them.

## Round trips between the agent and PostgreSQL

The other cases did have spare round trips. Each change by itself, before the event loop:

| Change | Case | Agent's writes | CPU of agent + PostgreSQL, µs | Latency, µs |
|---|---|---|---|---|
| BEGIN travels with the first statement | BEGIN, UPDATE, COMMIT | 7.2 → 6.2 | 1,965 → 1,812 | 3,555 → 3,490 |
| No probe before COMMIT | The same | 7.2 → 6.2 | 1,965 → 1,839 | 3,555 → 3,802 |
| Both | The same | 7.2 → 5.2 | 1,965 → 1,628 | 3,555 → 3,020 |
| Both | UPDATE on 3 shards | 26.2 → 20.1 | 9,683 → 8,952 | 13,068 → 12,153 |
| No reset after a plain read | Read by key | 3 → 2 | 417 → 287 | 424 → 308 |
| Repeated writes share one Sync | A row of a 10,000-row batch | 1.0 → under 0.05 | 86 → 23 | 101 → 32 |

The latency differences of the first two rows are within the noise. The batch now equals plain
PostgreSQL (35 µs), where the Python client is the limit.

- **The probe** reported a backend that had been terminated while idle as a rollback instead of an
  unknown outcome. A terminated local backend has already sent its FATAL message, so the agent now probes
  only if input is waiting. It still probes a remote server, whose connection can fail silently.
- **The reset** cost PostgreSQL as much as the read. It is skipped when a SELECT names none of the
  built-in functions that leave session state. Shard 0 and adopted servers have views and routines that
  can hide such a call, so they always reset; a read there took 316-500 µs against 245-284. Skipping the
  reset while a connection stays with one client was rejected: with more clients than connections it
  gains nothing, and a function's advisory lock would linger.

## Cross-shard commit

An UPDATE on three shards takes about 6 ms, five times a one-shard transaction. It is six sequential
round trips: one per shard, because equal statements must lock in the same order, then prepare, decide
and commit, each of which waits for a standby. Profiles of the agents and the backends had no peak outside
the kernel's scheduler and sockets. Answering before the third phase would save a sixth, but the client
could then miss its own rows. It was left as it is.
