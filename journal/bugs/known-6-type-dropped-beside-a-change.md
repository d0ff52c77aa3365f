# known-6: a DROP TYPE that overlapped a change left the table unreadable

- **Found by:** A model tester of the known issues.
- **Symptom:** Both committed, and every statement got XX000.
- **Cause:** PostgreSQL records a dependency without locking its target. The open DROP had already searched for
  dependents when the change created its own.
- **Fix:** The transaction that creates a shadow or a `DependencyTable` locks each user-defined object that it uses,
  with `pg_get_object_address`. It waits for an open DROP and fails after its commit; a later DROP sees the dependency.
  The gateway's guard now also reads the `DependencyTable`.
- **Test:** `SwapRehearsalTest.openDropOfANewColumnsTypeFailsTheChange`, and the case known-6.
- **Cost:** One catalog query at Begin.
- **Regression, found by a model tester of this fix (swap2-4):** The address of a prefix operator is not valid input for that function,
  so every change of a table that used one failed with 22023. Such an operator is no longer locked.
  `swap2/prefix_operator_fails_change.py`, `SwapRehearsalTest.tableThatUsesAPrefixOperatorIsCopied`.
