# operator2-7: `release staging.events` released `public.events`

**Found by** a model tester of the operator's tools.

**Symptom.** The command succeeded, and gateways then answered from the first server only.

**Cause.** `ReleaseCommand` discarded the schema.

**Fix.** A schema, if given, must be the adopted one.

**Test.** `operator2/release_ignores_schema.py`.

**Cost.** None.
