# engine3-1, engine3-4: a migration checked rows with the function that it had replaced

- **Found by:** A model tester of the engine.
- **Symptom:** After `CREATE OR REPLACE FUNCTION` in the same transaction, `VALIDATE CONSTRAINT` accepted violating rows, and a type
  change rebuilt an index with the old body.
- **Cause:** Only the functions that the statement named were replaced before its change.
- **Fix:** An `ALTER TABLE` that validates, retypes or sets an expression also uses the functions of the table's constraints and indexes.
- **Test:** The case clients3-5.
- **Cost:** As for a function that the statement names: the replacement commits before the change, and is refused after it.
- **Remainder:** The rewrite for a new column also built indexes with the old body. `ADD` of a generated, serial or domain column, or of one
  whose default calls a function that may be volatile, now uses the functions of the table's indexes. The case clients3-2 shows it. Other new
  columns do not, so a migration that defines its functions again is not refused.
