# What breaks on a new user's machine

## Method

Private mount namespaces hid PostgreSQL, JDK 25 and the Maven cache from the test process only, and
`env -i` removed the environment. A private PID namespace showed every process that outlived a Ctrl-C,
which was sent through a terminal. Network namespaces gave each host of the deployment example its own
address, and each node ran the unit's `ExecStart` as its user. systemd itself only verified the unit.

## Findings

| Trial | Symptom | Cause and fix |
|---|---|---|
| Many demos and test runs | No PostgreSQL on the machine could start: `shmget` failed with 3,750 orphaned segments | See below |
| No `LANG` | `é` in an argument arrived as replacement characters, SQL included | Java decodes arguments as ASCII in the POSIX locale. The scripts select `C.UTF-8` then |
| A PostgreSQL port taken at a restart | Term 37 after 45 s, and the shard never served | See below |
| No JDK, behind a TLS proxy | `PKIX path building failed` | The JDK from conda-forge has its own trust store. It now links to the system's |
| `adopt` on 2 cores beside temporary clusters | `Address already in use` | A temporary cluster took the ports before the nodes had bound them. Persistent clusters now use another range, from 16000 |
| Ctrl-C eight times | The cluster's directory remained | The signal also reached `rm`, which now has its own session |

**Shared memory.** PostgreSQL frees the segments of a killed server only when it restarts in the same
directory, and temporary clusters are killed and deleted. A clean shutdown would not cover the faults that
kill a node and then empty its disk. `dynamic_shared_memory_type = mmap` would add disk writes and leave
the System V segment. So whoever sends SIGKILL first reads the segments from `/proc/PID/maps`, and removes
exactly those after the exit.

**An election that one copy always won.** A stopped copy votes by reading its WAL files, so it can win
without being able to start. The former primary was the most advanced copy, and won every time. Excluding
it in the coordinator would change the election's safety argument. Instead the copy abstains for 15 s
after a failed promotion, which the others cannot distinguish from a slow node. If they need its vote,
it tries again afterwards.

**A false alarm.** Six "hosts" on loopback aliases with equal ports made agents connect to each other's
PostgreSQL, because an agent reaches its own through 127.0.0.1. Real hosts do not share that address.

## Not changed

On 2 cores the demo passes in 3 to 4 minutes, but its write p99 was 1 s in the best of three runs, and
23 s and 30 s when other work shared those cores. 3 shards instead of 6 saved no CPU time (338 s against
302 s), so the sizing stays.

## The duration of `bin/test`

Its three Maven runs were sequential, as were the modules in each, and the longest classes happened to
start last. Most cluster tests wait for timeouts and restarts. One parallel build now serves four
concurrent groups: the modules, the longest cluster classes, the other cluster classes, and the second
PostgreSQL version. The tests that fill the machine still run alone. Surefire's `balanced` order was no
option, because it needs the statistics of an earlier run in the same checkout.
