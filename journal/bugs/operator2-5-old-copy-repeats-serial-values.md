# An accepted old copy generated another shard's serial values

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `accept-data-loss` with a copy from before `add-shards`, two shards generated the same ids.
- **Cause:** only `add-shards` widened a shard's sequence stride.
- **Fix:** a primary widens it to the membership's before it serves. If a prepared transaction holds a sequence, it retries every second.
- **Test:** `testing/reproducers/operator2/accepted_copy_repeats_serial_values.py`.
- **Cost:** one connection when a primary of a grown cluster starts.
