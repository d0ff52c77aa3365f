# gaps7-4: a text search configuration fails `add-shards` of a single shard (open)

- **Found by:** A model tester of the operator's tools, from reading the code; a model developer reproduced it.
- **Symptom:** On a cluster of one shard, a change adds an index or generated column that uses a client's text search configuration. `add-shards`
  then exits with 2, and leaves the shard JOINING, so changes and `CREATE TABLE` get 55006. Reads and writes continue.
- **Cause:** No shard but shard 0 receives such a configuration. `CREATE TABLE` refuses the dependency, but a change only compares it between
  the present shards.
- **Not attempted:** Copying it needs its dictionaries and all later DDL on every shard. A refusal would take a working index from single shards.
- **Way around:** `remove-shards` for the joining shard, drop the index or column, and repeat `add-shards`.
- **Test:** `ChangePlanningTest.dependencyOnATextSearchConfigurationIsRefused` is expected to fail. It shows the accepted plan; `add-shards` was run by hand.
