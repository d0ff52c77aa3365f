# With pgjdbc's autosave, COMMIT succeeded without acknowledged rows

**Found by** a model tester of drivers. After the limit of 1,000 savepoints, one acknowledged row was missing (drivers-6). After a
shard's restart, all of them were (drivers-7). `commit()` returned normally both times.

**Cause.** The driver assumes that SAVEPOINT and ROLLBACK TO succeed, as they do in PostgreSQL. After a refused SAVEPOINT, its
ROLLBACK TO found the previous savepoint of that name. After a failed ROLLBACK TO, it ignored the tag ROLLBACK with which COMMIT
was answered.

**Fix.** ROLLBACK TO the name of a failed SAVEPOINT fails too. After a failed ROLLBACK TO, COMMIT rolls back and returns that error.

**Cost.** None.

**Tests.** `drivers/autosave_loses_acknowledged_write.py`, `drivers/autosave_commit_after_lost_shard.py`.
