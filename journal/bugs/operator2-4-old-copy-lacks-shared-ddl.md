# An accepted old copy kept old routines and enums

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `accept-data-loss`, a default's function stored different values on two shards, and a new enum value was unknown.
- **Cause:** the metadata has no record of DDL on shared objects, so the shard cannot repeat it.
- **Fix (partial):** the command copies routines, types, enum values, routine grants and memberships from a serving shard that has lost
  nothing. It exits with 1 if an object was altered otherwise or dropped.
- **Limit:** nothing is copied if every shard has a loss; that needs a log of this DDL in the metadata.
  Clients [wait for the command](operator3-6-accepted-copy-repeats-ids.md).
- **Test:** `testing/reproducers/operator2/accepted_copy_lacks_shared_ddl.py`. `accepted_copy_repeats_ids_of_other_shards.py` repeats
  the command.
- **Cost:** the command waits until the shard serves.
