# clients2-4: shard 0 kept the value of `set_config` after RESET

**Found by** a model tester of clients.

**Symptom.** After `set_config('timezone', …, true)` and `RESET timezone`, an UPDATE stored other times on shard 0 than elsewhere.

**Cause.** The agent applies differences from what it last applied, and had not learned of the call. A return to the earlier value was no
difference.

**Fix.** The gateway sends the adopted value to that session at once.

**Test.** `clients2/set_config_outlasts_reset.py`.

**Cost.** One more round trip for each call of `set_config`.
