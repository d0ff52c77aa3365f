# gateway5-2: asyncpg's `Cursor.forward()` got 34000

- **Found by:** A model tester of the clients.
- **Cause:** The driver binds a portal and sends `MOVE FORWARD n portal` as a simple query. The gateway looked only at the cursors of `DECLARE`.
- **Fix:** In a transaction block, `MOVE` in a simple query skips the rows of the portal with that name. `FETCH` and `CLOSE` still need a declared cursor.
- **Test:** `ProtocolDifferentialTest.movesInAPortal`.
- **A lead beside it, not confirmed:** Django 5.2 changed an `IntegerField`, a serial and an identity key of a sharded table to `BigAutoField` without
  an error. It fails only for the partition key, whose type PostgreSQL cannot alter.
