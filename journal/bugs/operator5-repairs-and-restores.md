# Five bugs of `accept-data-loss` and `restore` (operator5-1 to operator5-5)

**Found by** a model tester of the operator's tools.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| operator5-3 | An accepted copy repeated ids. | The command advanced a sequence that a repeated change then replaced. | It first waits for the repeated changes, and exits with 1 if one is outstanding. | `operator2/accepted_copy_repeats_ids_of_other_shards.py --uninterrupted` |
| operator5-4 | The shard stayed BLOCKED. | The command replaced the routine with which a lost change had converted the rows. | It copies routines once each such change has been applied or has failed. | The same |
| operator5-5 | Shard 0 kept a dropped overload, and the command exited with 0. | Further objects on shard 0 were never reported. | It reports an overload that the other shards lack, and exits with 1. | The same, without the option |
| operator5-2 | A restored domain constraint was valid on shard 0 only. | Its comment, which only shard 0 has, made it another constraint. | The validation ignores comments. | `operator/round_trip_of_all_objects.py` |
| operator5-1 | A verified backup could not be restored. | [The check for a stored `regclass`](operator4-4-unrestorable-backups.md) omitted sharded tables. | It reads the partitions too. | `BackupTest.failsOnAShardedRegclassInAShardedTable` |

**Failed attempt.** With the wait alone, the command lost its connection, probably to the switchover to the rebuilt preferred replica. Each step
is now repeated on the new primary.

**Limit.** No shard has a routine that was both created and replaced after the copy. A change that used it stays BLOCKED until the operator
installs that body. The option `--replaced-routine` of the same script is expected to fail.

**Cost.** The command, and so the shard's clients, wait twice for up to 10 minutes for the repeated changes.
