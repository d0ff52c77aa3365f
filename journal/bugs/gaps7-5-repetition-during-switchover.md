# gaps7-5: a repeated `accept-data-loss` was refused during a switchover

- **Found by:** A test: `operator2/accepted_copy_repeats_ids_of_other_shards.py` failed once on a loaded machine.
- **Symptom:** "shard 0 has no copy that waits for this command", while the shard's clients still waited for the repair.
- **Cause:** The command took "does not serve at this moment" for "not accepted". The accepted shard soon switches to its preferred replica.
- **Fix:** For a shard with a recorded loss, it waits until the shard serves or has a copy to accept.
- **Test:** `operator2/accepted_copy_is_repaired_without_source.py --earlier-loss` repeats the command while the shard's nodes are down.
- **Cost:** For such a shard, the refusal takes a minute if its nodes stay down.
