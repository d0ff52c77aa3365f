#!/usr/bin/python3
"""migration4-3: on adopted servers, COMMIT of CREATE INDEX with a version row fails without access to schema public.

The tables are in schema freight. --control keeps USAGE on public; --drop drops that schema instead of revoking USAGE.
"""

import sys

import psycopg
from trial_support import IS_CONTROL, AdoptedCluster, exit_with_verdict

SETUP = """
GRANT table_owner TO app; CREATE SCHEMA freight AUTHORIZATION table_owner;
ALTER ROLE app SET search_path = freight; SET ROLE table_owner; SET search_path = freight;
CREATE TABLE alembic_version (version_num text); INSERT INTO alembic_version VALUES ('1');
CREATE TABLE events (day int, id bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE events_{day} PARTITION OF events FOR VALUES FROM ({day}) TO ({day} + 1);
INSERT INTO events VALUES ({day}, 1); RESET ROLE
"""
TRIGGER = "DROP SCHEMA public" if "--drop" in sys.argv else "REVOKE ALL ON SCHEMA public FROM PUBLIC, table_owner"


def run_trial():
    failures = []
    with AdoptedCluster(shards=2) as cluster:
        for shard_id in range(2):
            with cluster.open_connection(cluster.get_primary_url(shard_id)) as connection:
                connection.execute(SETUP.format(day=shard_id))
                if not IS_CONTROL:
                    connection.execute(TRIGGER)
        cluster.adopt_table("freight.events")
        with cluster.open_connection() as connection:
            for statement in ["ALTER TABLE freight.events ADD note text", "CREATE INDEX ix_id ON freight.events (id)"]:
                try:
                    with connection.transaction():
                        connection.execute(statement)
                        connection.execute("UPDATE freight.alembic_version SET version_num = version_num || '+'")
                    print("committed:", statement)
                except psycopg.Error as error:
                    failures.append(f"{statement}: {error.sqlstate} {error}")
    return "; ".join(failures)


exit_with_verdict(run_trial)
