# Clients of a BLOCKED table delayed the other tables

**Found by** a model tester of drivers. Statements on another table took 2 to 8 s.

**Cause.** Each waiting statement held a session for 2 s per attempt, and each waiting write a batch during every attempt of the
swap.

**Fix.** After one such timeout the shard refuses statements with those versions at once, and the gateway holds them
(`LaggingVersions`). A write for the next schema is deferred before the gate.

**Cost.** Each held statement is repeated every 50 ms.

**Test.** `drivers/blocked_table_stops_other_tables.py`.

**Remainder.** At a load average near 90, one read took 2.9 s against the limit of 2 s, so the case is still listed as racing.

**Failed attempt.** The repetitions of the held statements were suspected. A delay that grows with their number, towards 2,000 attempts per
second, did not help: one read still took 6.1 s at a load average near 70, against 1.5 s in one run without it. It was removed. The gateway's queue
for a shard's 150 sessions, which all tables share, was not examined.
