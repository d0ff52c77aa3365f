# engine5-3: one differing routine prevented the whole repair of an accepted copy

- **Found by:** A model tester of the engine. It was a regression of [failover5-1](failover5-1-repair-copies-from-a-stale-shard.md).
- **Symptom:** `accept-data-loss` copied nothing and exited with 1, so one UPDATE used an old function body on the accepted shard.
- **Cause:** Any difference between two intact shards, here [a time constant](engine5-4-time-constant-in-a-shared-object.md), stopped the copy.
- **Fix:** Only the contradicted statements are omitted. The command still names the first and exits with 1.
- **Limit:** If the source then also has a privilege that the other intact shard lacks, nothing is copied, because it may have been revoked.
- **Test:** `AdministrationTest.repairCopiesTheRoutinesOnWhichItsSourcesAgree`.
