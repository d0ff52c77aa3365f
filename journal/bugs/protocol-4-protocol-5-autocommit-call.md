# An autocommit CALL committed outside the agent's commit path

**Found by** a model tester of the protocol. A cancelled CALL got 40001 although its row existed, and a drain gave running CALLs
40003 (protocol-4). A procedure's commits were read and acknowledged without a standby, and lost in a failover (protocol-5).

**Cause.** CALL and DO ran without a transaction block, so PostgreSQL committed them itself. The gateway mapped an unknown outcome
to 40003 only up to the first row, and the agent acted on the warning about an unreplicated commit only when the statement ended.

**Fix.** Code that cannot commit runs in a block (`HomeShardStatement`). For the rest, and for any CALL on adopted servers, every
link failure after the start is 40003, the warning stops admission at once, the reply waits for a replicated write, and a drain
waits up to 2 s.

A procedure could still turn `synchronous_commit` off, which no privilege restricts, and show committed rows that no standby had.
While any committing code runs, each statement of the shard now waits for a replicated write before and after it runs
(`AsynchronousRoutine`). A first version did so only if some source text named the setting, and missed a computed name.

**Cost.** One more round trip per CALL or DO. One that can commit adds a replicated write, and so does every other statement of its
shard while it runs; a model tester once measured 16 instead of 5 ms for a read.

**Tests.** `protocol/autocommit_call_outcomes.py`, also with `--committing`; `protocol/procedure_commit_is_visible_before_replication.py`, likewise.
