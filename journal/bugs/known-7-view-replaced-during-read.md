# known-7: a read returned one server's rows after its view was replaced

**Found by** a model tester of the known issues.

**Symptom.** On an adopted server, a read waited for a migration's lock, and then counted 300 of 600 rows through the view or routine that
the migration had pointed at the sharded table. An `INSERT … SELECT` into an unpartitioned table stored that count.

**Cause.** The check for indirect access ran before the statement. Only writes of a sharded table were checked again.

**Fix.** Every statement that names a user's object is checked again after its response. The error follows the rows and precedes the
command's completion. Exempt are code that commits by itself, and transactions with their own DDL, which the committed catalog lacks.

**Stored damage.** Values that such an `INSERT … SELECT` stored cannot be recognized.

**Test.** `known/view_replaced_during_read.py`; all three statements return 300 without the fix.

**Cost.** One more shared catalog query for each such statement on an adopted server.
