# moves-11: SET STATISTICS or SET COMPRESSION prevented every move

- **Found by:** A model tester of moves.
- **Symptom:** `move` and `remove-shards` got 0A000.
- **Cause:** A new partition inherits no statistics target, and an existing one no compression method, so the target's partition would differ.
- **Fix:** The source reports those settings with its index names, and the `Move` carries them.
- **Test:** The case moves-11.
- **Cost:** An optional field in `Move` and `PartitionLoad`. A target that still runs 0.2.0 ignores it, and uses the default settings.
