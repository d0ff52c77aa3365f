# Batched writes used an adopted server's synchronous_commit

**Found by** a model tester of adoption. With `synchronous_commit = off` as the database's default, a crash lost up to 43 of 300
acknowledged autocommit rows.

**Cause.** Only the commits of sessions set the parameter.

**Fix.** The startup packet of every connection of the data path sets it, so `RESET ALL` returns to it. It also sets
`idle_session_timeout`, and `client_min_messages`, whose default could hide the warning about an unreplicated commit.

**Cost.** On such servers, batches now wait for the disk and for a synchronous standby.

**Test.** `adoption/batched_write_ignores_synchronous_commit.py`.
