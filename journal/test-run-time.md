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
