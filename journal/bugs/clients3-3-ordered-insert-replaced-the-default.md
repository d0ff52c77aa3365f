# An ordered INSERT … SELECT stored NULL instead of a nextval default

**Found by** a model tester of the fix of sql-1, which had caused it.

**Cause.** The gateway drew from the sequence that a column owns. A default can use another column's sequence, and a column keeps
its sequence after `DROP DEFAULT`. A partition key's default had the same mistake.

**Fix.** `InsertTarget.renderNextValue` uses the sequence that the default names, and the owned one for an identity column.

**Cost.** One catalog lookup in the query that draws an identity key.

**Test.** `sql/serial_values_out_of_order.py`, case `follow_changed_defaults`.
