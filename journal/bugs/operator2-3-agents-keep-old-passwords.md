# operator2-3: the agents of adopted servers kept their old passwords

**Found by** a model tester of the operator's tools.

**Symptom.** After the documented rotation, each statement that needed a new connection failed, until the agents restarted.

**Cause.** An agent read `external-servers.json` only when its monitor connection failed.

**Fix.** It attaches again when its entry in that file changes.

**Test.** `operator2/adopt_again_keeps_old_passwords.py`.

**Cost.** Transactions that are open on that server at that moment get 40001, or 40003 if their commit was in flight.
