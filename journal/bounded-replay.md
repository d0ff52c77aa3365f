# Bounded replay, the shadow guard and starved locks

Figures are single runs on a shared, loaded 32-core machine with PostgreSQL 15.

## Replay

**Problem.** A round was one statement over the whole backlog, and a 40 ms lock timeout repeated it serially.
After an UPDATE of 2 million rows the shard stayed READY and missed its vote.

| Way to divide the log | Result |
|---|---|
| By position | It separates the entries of a key. If a converted key moves between rows, the order then matters, and the log has none. |
| By position, logging each key's count difference again | Rejected on paper: a late entry deletes the copy of the key's next owner. |
| The first N entries and all others of their keys | A scan of the log per batch. |
| **Sorted by key, under one exported snapshot** | Chosen. One sort; a unique violation is confirmed by a pass of deletes and a pass of inserts. |

The same UPDATE now withdraws READY and commits 24 s later. Its round holds one snapshot throughout, which
[slows hot rows](short-snapshots.md). A wrong guess: importing the snapshot of a terminated backend fails with 42704, not
with a connection error, and at first that failed the change.

## Large values

An update of an integer recopied 5 MB values. Comparing OLD and NEW would read both in the client's
transaction; `UPDATE OF` needs a trigger per column and misses BEFORE triggers; PostgreSQL 15 does not expose
TOAST pointers. The trigger instead asks whether its backend has inserted into the TOAST table. If not, every
out-of-line value is unchanged; otherwise the replay compares. A 518 MB table's copy stays at 519 MB, where it exceeded
1,500 MB.

## The guard

Privileges do not bind the owner, a lock would block the mirror, and statistics do not survive a crash.
So a statement trigger refuses writes, and Prepare compares a signature of the catalog rows. DDL after the vote is
not detected. DROP TRIGGER needs ACCESS EXCLUSIVE, so the swap drops up to 33 guards under its own lock.

## Thousands of partitions

The swap replaced one function per partition; now it replaces one that all mirrors inline. Prepare switches 64
partitions per lock. With 2,000 partitions on three shards the longest write was 0.07 s, against 5 to 9 s.

## Overlapping transactions

CREATE TRIGGER needs a moment without writers. A permanent trigger, idle between changes, would avoid that,
but `WHEN (f())` with a constant function raised a one-row INSERT from 3.5 to 15 µs of CPU, for ever, and
adopted tables would still need another method. So capture terminates its blockers after three generations of them, as
Prepare and the swap must anyway. With four clients in 2 s transactions the change committed in 11 s, each got
two or three 40001 errors, and another writer waited at most 0.47 s.
