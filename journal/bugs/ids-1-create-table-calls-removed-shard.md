# ids-1: after `remove-shards`, no sharded table with a user-defined type could be created

- **Found by** a test: `operator/round_trip_of_all_objects.py` got `40001` after 30 s.
- **Cause:** the comparison of a new table's dependencies counted shard ids up to the number of members. It called a removed shard, and skipped the last one.
- **Fix:** it iterates over the members.
- **Test:** that script.
- **Cost:** none.
