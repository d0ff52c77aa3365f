# Tests that failed by chance on a saturated machine

| Failure | Evidence | Repair |
|---|---|---|
| Two reproducers found port 10217 in use | It is the coordinator's sixth port, which no node binds. Selenium gives `chromedriver` a random port below the ephemeral range, and holds it for all of `DashboardTest`. No other test picks a port there; the listener itself was not seen. | `Browser` reserves its port. The runner starts a case only on a free range. |
| known-9 reported no failover, in 1 of 11 runs | The script could pause a backend inside its WAL flush. The coordinator then fails over after 30 s, without the stall detector's thread dump. A pause at `WALSync` gave the same output. | It pauses each backend while that is idle. |
| `AdoptionTest` and `AlterCommandTest`: a command found no metadata quorum within 10 s | In one of them the command had not completed its connection. Both runs had all test JVMs and commands in one session, which has the CPU share of one backend. Not reproduced. | Each command has its own session. |
| `ReplayBoundsTest.prepareSucceedsBesideABulkLoader` | No race: it asserts a replay rate. | It [runs alone](test-run-time.md). |
| `ShardReplicaTest`: the first primary did not start within 90 s | It logged no error. That run also had one session, and two engine classes took 342 s for 142 CPU-seconds at that time. Not reproduced. | None beyond the session of each test JVM. |
| None yet | `TemporaryPostgres` released its ephemeral port before `initdb`. Of 600 released ports, Linux assigned 24 again; of 600 that stayed bound, none. | The port stays bound. |

**Wrong guesses.** A process that outlived `cluster down`: in 50 runs the only survivor of a case was the launcher's background creation of
its class cache, which has no listener. The flushes of `initdb` as the cause of the 90 s: they take under 1 s at a load average of 160.

The runner finds the survivors as their subreaper. A process group misses the nodes, which have their own sessions, and PostgreSQL
overwrites a marker in its environment with its process title.
