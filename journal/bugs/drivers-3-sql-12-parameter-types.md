# A prepared statement stored a parameter's bytes as another type

**Found by** a model tester of drivers. After `ALTER price TYPE float8`, asyncpg's cached INSERT stored 1999 as 9.876e-321.
A model tester of SQL found that a described parameter lost its declared type (sql-12).

**Cause.** The gateway forgot each described parameter type that was user-defined, so the shard inferred the new type while the
client still encoded the old one.

**Fix.** Described types are kept, and translated for each shard like declared ones.

**Cost.** None.

**Tests.** `drivers/prepared_parameter_reinterpreted.py`, `sql/described_parameter_loses_type.py`.
