# The copy of an adopted table cancelled a gateway's query with 57014

**Found by** CI: the case clients-6b failed on a saturated machine. That output is lost, but a later run under load showed 57014.

**Cause.** Two mechanisms end a statement that waits for a migration whose copy waits for its snapshot. The deadlock detector lets the
gateway repeat it. The copy cancels it after a wait of 5 s, which is meant for direct clients, and assumed that the detector is faster.
It is not if the statement has already waited 5 s when the copy starts to drain, as beside any copy of real size.

**Fix.** The copy passes the pid to the agent, which cancels its own sessions as the detector does. Only other backends get
`pg_cancel_backend`. Both mechanisms now also recognize a migration that ends with partition DDL, whose prepared transaction has another name.

**Cost.** None.

**Test.** `clients2/migration_waits_for_its_own_locks.py --adopted`. Its second migration now starts after both queries have waited 5 s.
