# A running server's shared memory file was deleted

## Problem

In [a 30-minute chaos run](timeouts-under-faults.md#the-second-run), the primary of shard 56 refused 10,725
connections in 11 minutes with `58P01`, all for the same missing `/dev/shm/PostgreSQL.*` file. None of the
other 359 servers logged that error. Its existing sessions worked, the agent's health check among them, so
no failover started.

The second node that "did not recover" was shard-55, restarted by a disk rollback 7 minutes later. Its two
other replicas rejoined within 2 s. The third could not: `PrepareStandby` opens a new connection to the
primary, as the WAL receiver would next. The shard then had two copies, and could not record its required
standby either, which also takes a new connection.

## Cause

| Candidate | Finding |
|---|---|
| A reused System V key, which is the data directory's inode number | Excluded. `PGSharedMemoryCreate` cleans up only a segment of the same device and inode that no process attaches. |
| `dsm_cleanup_using_control_segment` after a copy or rollback | Excluded. Its handle comes from such an unattached segment, not from a file. Handles are 31 random bits, so a stale one does not name a live file in practice. |
| A copied `postmaster.pid` | Excluded. The agent deletes it before each start, and PostgreSQL only tests the segment that it names. |
| Pid reuse in `SharedMemory` | The only path found in the code. |

`SharedMemory` lists the processes to kill, then reads `/proc/PID/maps` of each. A listed process can exit
and its pid be reused in between. The machine allocated about 100 of its 32,768 pids per second, and a scan
of `/proc` took 0.4 to 1.7 s under load. Two cleanups ran at about that time: that of another cluster of 120
shards, with thousands of exiting processes, and that of shard-17's killed servers. No log records the
deletion, so this is a conclusion by elimination. Giving the cleanup the pid of a live backend reproduces
the error.

## Removing only a dead server's memory

| Option | Verdict |
|---|---|
| Compare the process's start time after reading its mappings (`19c856c`) | Closes this race, but still trusts the list. `ProcessHandle.descendants` does not check the start time of its root, and one dead process does not mean a dead server. |
| `dynamic_shared_memory_type = mmap` | Adds disk writes, and still leaks the System V segment. |
| Ask the kernel | Chosen. |

Every process of a server attaches one System V segment. The files are recorded under the id of the segment
in the same `maps`, and removed only if `/proc/sysvipc/shm` lists that id with no attachment. A wrong pid
now costs at most a wait. Without that condition, `PostgresServerTest` fails with the error of the run.

## Restarting a server that refuses connections

Others can delete these files too, such as systemd's `RemoveIPC`. So `ConnectionProbe` opens a connection to
each server every 10 s. Reporting errors from the connection pools instead would miss standbys and idle
primaries. It runs beside the health check, because a slow connect there would count toward a failover.

It lists the errors that cause a restart, and not those that are harmless: restarting an overloaded server
adds load. So a postmaster that is paused while its backends run is not detected, because it looks like
overload. A smart shutdown was a second case of the bug: it refuses connections and waits forever for the
agent's sessions.

`killFreesTheSharedMemoryOfPostgres` had the same mistake: it found the segment by its creator's pid, and failed
on a six-hour-old segment of another process with that pid. It now uses the segment's id.
