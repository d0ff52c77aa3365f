# A gateway reported a dropped type's OID to all clients

**Found by** a model tester of the fix of commit2-3, which had caused it. asyncpg failed on every new connection.

**Cause.** An outdated prepared statement declared a dropped type. Its remembered name led to the new type of that name, and the
translation was also stored in reverse.

**Fix.** A remembered name gives no reverse translation if shard 0 reports the type as absent, and replaces none while shard 0 is
unavailable.

**Cost.** None.

**Test.** `clients2/dropped_type_oid_is_reported.py`.
