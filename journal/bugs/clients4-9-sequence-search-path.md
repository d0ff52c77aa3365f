# clients4-9: `setval` advanced a sharded sequence that the search path hides

- **Found by:** A model tester of the clients.
- **Symptom:** Under `search_path = tenant, public`, `setval('events_id_seq', …)` advanced the sequence of `public.events`.
- **Cause:** The gateway took the first schema of the path that has a sharded sequence of that name, and ignored other relations.
- **Fix:** It asks `SearchPathResolver` whether an earlier schema has the name.
- **Test:** `AdoptedMigrationTest.resolvesASequenceByTheSearchPath`.
- **Cost:** One catalog query, if the sequence's schema is not first on a path that the session has set.
