# Dumped definitions compared `citext` as `text` (operator4-1, operator4-2)

- **Found by:** A model tester of the operator's tools.
- **Symptom:** An added shard accepted rows that the others rejected, and stored other generated values. After a restore, a
  policy showed a hidden row and a view lost one. With `hstore`, both commands failed.
- **Cause:** That of [adoption-5](adoption-5-extension-operators-resolved-differently.md): four forms cannot qualify their operator, and pg_dump's
  script empties the search path.
- **Fix:** The script runs with the path `public` if that schema has an `=` operator. It stays empty otherwise, because a
  later overload could capture the call of a polymorphic built-in function.
- **Missed at first:** The constraints that a restore suspends were added again under the empty path; the round trip showed it.
- **Stored damage:** `verify` names the differences of an added shard. Nothing records the operators of a restored definition.
- **Tests:** `operator/verify_fails_after_add_shards.py`, `operator/round_trip_of_all_objects.py`.
- **Cost:** None measured.
