# A vote beside writers whose backlog exceeds the locked replay

**Problem.** Three workloads were READY, but every vote timed out: back-to-back COPY of 12,000 rows, an encrypting
conversion at 300 inserts/s, and updates of an integer in rows with 5 MB values. Prepare replayed its last entries
under the table lock, limited to 10,000 writes and 300 ms. One transaction that the lock waits for can exceed both.

| Option | Result |
|---|---|
| Raise the limits | Moves the threshold, and lengthens the stall. Used only for a changed key (50,000 writes). |
| Close the tail first | Not built. It helps the costly conversion, but not the loader. |
| Terminate younger transactions | Not built. It fails writes that did nothing wrong. |
| Mirror while the shadow has outdated rows | Not built. Their unique values would refuse valid writes. |
| **Delete outdated rows under the lock, and copy missing rows afterwards** | No row is converted under the lock. |

**Decision.** The ordinary attempt comes first, because it needs one lock. If its backlog is too large, the second lock
deletes the copies of updated and deleted rows, and logs the tail's keys. The shadow is then a subset of the table, so
every violation is real. `MirrorBackfill` copies the rest with `FOR SHARE SKIP LOCKED`; the mirror copies a row that a
writer reaches first. This needs a preserved key: otherwise a missing row could hide a collision.

| Workload | Vote to decision before | After |
|---|--:|--:|
| COPY | Timeout | 4.0 s, of which 3 s are the blockers' grace period |
| Encryption | Timeout | 0.15 s |
| 5 MB values | Timeout | Prepare took 55 ms |

Single runs on PostgreSQL 15, on a shared machine at a load average above 100. The longest write took 0.42 s. One COPY
of 29 got `40001`.

**Wrong guess.** We expected the large values to be stored again. The WAL showed that they were not, yet a row took
10 ms. An `UPDATE … FROM` keeps a whole-row copy of each CTE or subquery that it joins, which reads every out-of-line
value. The replay and the mirror now assign from a scalar subquery.

With a changed key, one attempt blocks the writers for longer: see [known-17](bugs/known-16-known-17-replay-never-ended.md).
