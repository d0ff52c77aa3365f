# The full test run took 73 minutes

With 216 reproducers, `bin/test` took 73 minutes on 32 cores, and two tests failed only on the saturated machine
([rewind-1](bugs/rewind-1-clone-instead-of-a-rewind.md), [clients-6b](bugs/clients-6b-copy-cancels-gateway-statement.md)). Each led to a fix in the product.

An idle default cluster uses 1.5 to 1.9 cores, mostly for metadata queries. That cost follows elapsed time, so on a saturated machine each test
ran 1.7 times longer and also used more processor time. Fewer concurrent test classes therefore finish sooner.

| Option | Measured | Verdict |
|---|---|---|
| 10 instead of 13 concurrent test classes, and reproducers only on idle processors | The Java groups took 29 instead of 40 minutes, with fewer reproducers beside them; one run each, together with the archive | Chosen |
| A class archive with linked classes | 52 instead of 69 CPU-seconds until a cluster of 7 nodes serves; no gain afterwards | Chosen |
| Linters beside the tests, on a copy of the sources | The tests start after 2 instead of 4 minutes | Chosen |
| Huge pages; higher compilation thresholds | No gain beyond the archive | Rejected |
| Less polling | Not tried then | It would change the timing that the fault tests check |
| One cluster for several reproducers | Not tried | Scripts assume the placement of an empty cluster, and could pass without reaching their bug |

## Then it took 43 minutes

These are samples, taken while other work shared the machine. They count the CPU time of a test and of all its processes.

| Sample | Seconds | Cores |
|---|--:|--:|
| `PrimaryFailureTest`, `ResizeTest`, `DrainTest`, `StandbyLossTest`, each with the start of Maven | 185, 64, 40, 33 | 1.4, 2.5, 2.6, 2.5 |
| The first 13 classes of `engine/postgres`, in two forks | 402 | 1.1 per fork |
| Every 25th reproducer, 9 in all | 17 on average | 2.3 |
| Seven reproducers that wait for timeouts | 62 on average | 1.0 |

So the Java tests mostly wait, and their 10 concurrent classes needed about 20 cores. `bin/test` now runs 14 on 32 cores: six of
`clusters`, two of `slow`, and three each of `modules` and `newest-postgres`. That should need about 26 cores until `slow` ends. The reproducers
still get only idle processors. `bin/test` prints each group's duration, so that these counts can be checked.

A short reproducer takes about 25 CPU-seconds, of which 18 start its cluster. The profile of a start is flat; the C1 compiler has 29%.

| Option | CPU-seconds of short reproducers | Verdict |
|---|---|---|
| The archive's training runs SQL and a change, and the archive is dumped after the nodes have exited. A JVM records its resolved call sites only then. | 26.1, 26.6, 30.9, 23.9 before; 24.0, 22.5, 29.1, 24.0 after | Chosen |
| That archive without linked classes, which cost each JVM 0.45 s at its start | 26.5, 25.4 instead of 24.0, 25.4 | Rejected |
| Compilation thresholds four times as high | 21.5, 23.3 instead of 24.0 to 25.4 | Chosen for the reproducers; a longer test loses the gain |
| Less inlining in C1 | 23.1, 30.4 | Rejected |
| Huge pages | 25.1, 24.6 | Rejected |
| [Less polling](idle-cost.md) | A seventh of an idle small cluster's cost | Chosen |

`cluster down` also waited up to 2 s for the init process to reap the stopped coordinators, and again for the other nodes. It now treats a zombie as exited.
Surefire's `balanced` order stays unused: unlike `alphabetical`, it would not fix the order of the methods that share a cluster.

With these changes the whole run took 35 minutes, beside other work: the Java groups 16 to 19, the reproducers until minute 30, and the 120-shard group 5.

## Then it took 51 minutes

The build took 113 s, the Java groups up to 1,767 s, the reproducers until second 2,441, and the 120-shard group 520 s. The figures below come from the logs
of one full run, and from samples on a machine with a load average of 75 to 300, where only CPU time is comparable. No full run has measured the changes yet.

| Finding | Evidence | Change |
|---|---|---|
| After the Java groups, the reproducers were limited by their own pacing | 15, 15, 16 and 14 cases ended in four consecutive minutes: one per sample of 4 s, each of which had found idle processors | A sample then permits one more start for every three spare processors. We expect that to save 150 to 250 s. |
| All test JVMs, commands and `initdb` runs had the CPU share of one PostgreSQL backend | With autogroups, Linux divides the processors among sessions. Each node and backend has its own, and everything else was in that of `bin/test`. On one core, eight loops in one session got 0.7 s each, and one in another session 4.0 s. | Each test JVM and each reproducer has its own session. One class beside few others took 36 s either way, so this is for timeouts on a saturated machine, not for speed. |
| The Java groups are limited by the processors | Only about 50 reproducers found 20% of them idle in those 30 minutes | None. More forks or another order would only move reproducers to the end. `bin/test` now prints the utilization during each group. |

| Sample | CPU-seconds | Largest parts |
|---|--:|---|
| Five short reproducers | 184 | Agents 41, commands 45, short PostgreSQL processes 24, metadata 20, coordinators 18, gateways 16; the kernel has 29% |
| Two classes of `engine/postgres` | 90 | PostgreSQL 56, the test JVM's compilers 17 |

| Option | Measured | Verdict |
|---|---|---|
| Temporary directories on tmpfs | `initdb`, its sync and the deletion take 1.2 instead of 3 to 4 s, but two engine classes used 147 instead of 142 CPU-seconds | Rejected: it saves waits and no processor time, and the tests would no longer use a disk |
| Only C1 in the test JVMs | Not tried; an estimated 1 to 2% of the run | The load generators run there |

The target of 25 minutes is out of reach of scheduling: the tests need an estimated 55,000 CPU-seconds, which is 29 minutes of 32 cores, and their profile is flat.
It needs cheaper starts of nodes, of which the acceptance tests and the reproducers have about 2,000 at 3.5 CPU-seconds each, cheaper running clusters, and a shorter 120-shard group.

`ReplayBoundsTest.prepareSucceedsBesideABulkLoader` depends on the machine's speed: the replay must keep up with 33,000 rows/s, and a batch must end within 500 ms.
Pinned to two or four contended cores, it failed in two of seven runs. It is unchanged, because a retry of Prepare or a slower loader would weaken it.
It has the tag `throughput`, whose tests `bin/test` runs alone on both PostgreSQL versions.
