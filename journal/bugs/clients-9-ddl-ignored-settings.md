# clients-9: DDL ignored most settings, and a rename in its own transaction

- **Found by:** A model tester of clients.
- **Symptom:** `default_text_search_config` and custom settings had no effect on converted values. `CREATE TABLE IF NOT
  EXISTS … PARTITION BY` after a rename of the old table created nothing.
- **Cause:** The gateway passed five settings, and looked names up outside the client's transaction.
- **Fix:** It passes all that affect values. The mirror assigns custom ones in its body, because only a superuser can
  put them in a SET clause. A name that the transaction has freed or taken on shard 0 is refused.
- **Test:** The case clients-9, and `DdlEquivalenceTest.copyAndMirrorUseTheCustomSettingsOfThePlan`.
- **Cost:** A plan stores the session's custom settings if an ALTER TABLE action is an ADD or has parentheses, and so may call a
  function.
