# A COPY with a notice for each row never ended

**Found by** a model tester of clients. The backend waited in ClientWrite, with its locks.

**Cause.** The agent read PostgreSQL's output only between its blocking writes, and a backend whose output is full stops
reading.

**Fix.** Another thread reads the notices while the input is written (`CopyNoticeReader`).

**Cost.** One virtual thread for each COPY.

**Test.** `clients2/copy_with_notices_never_ends.py`.
