# core3-4: a standby with a hung WAL receiver was reported as streaming

**Found by** a model tester of the core.

**Symptom.** The primary had disconnected the standby, but `cluster status` and `cluster wait` showed a healthy cluster without limit.

**Cause.** A blocked receiver never updates its status in `pg_stat_wal_receiver`.

**Fix.** A receiver that has been silent for twice `wal_receiver_timeout`, after which a running one exits, counts as disconnected. The
existing rule then restarts the standby after 60 s. `cluster status` also lists a replica that is behind the term of its peers; that has no test.

**Test.** `core2/hung_standby_is_reported_as_streaming.py`.

**Cost.** None.
