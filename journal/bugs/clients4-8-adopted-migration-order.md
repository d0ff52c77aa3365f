# clients4-8: on adopted servers, a migration modified a type or function that its queued DDL used

- **Found by:** A model tester of the clients.
- **Symptom:** A new column stored the value of a replaced function's old body. An enum's labels differed between the servers.
- **Cause:** With adopted servers the gateway recorded no modifications, so the rule of clients3-7 never applied. The change compared
  the committed definitions, and server 0 alone committed the modification afterwards.
- **Fix:** The modifications are recorded and checked in both orders. A new enum value counts too, since only server 0 gets it.
  A conditional `CREATE TYPE` does not. `verify` names servers that already differ.
- **Test:** `AdoptedMigrationTest.refusesDdlThatUsesAnObjectModifiedOnOneServer`.
- **Cost:** `0A000` also for a replacement that leaves the definition as it is.
