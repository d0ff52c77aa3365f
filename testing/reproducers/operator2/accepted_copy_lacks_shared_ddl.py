#!/usr/bin/python3
"""After accept-data-loss, a shard serves with an old function body and an old enum.

--control: the DDL precedes the surviving copy.
"""

from trial_support import IS_CONTROL, accept_old_replica, copy_replica, execute_statements, report_verdict
from common import Cluster

SHARED_DDL = (
    "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    "ALTER TYPE status ADD VALUE 'delivered'",
)


def run_trial():
    with Cluster(shards=2, replicas=3) as cluster:
        execute_statements(
            cluster,
            "CREATE TYPE status AS ENUM ('new')",
            "CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "CREATE TABLE events (day int, id int, fee int DEFAULT get_fee(), status status, PRIMARY KEY (day, id))"
            " PARTITION BY RANGE (day)",
        )
        cluster.create_partitions("events", range(2))
        if IS_CONTROL:
            execute_statements(cluster, *SHARED_DDL)
        copy_replica(cluster, 1)
        if not IS_CONTROL:
            execute_statements(cluster, *SHARED_DDL)
        execute_statements(cluster, "INSERT INTO events (day, id) VALUES (0, 0), (1, 0)", "SELECT pg_sleep(3)")
        accept_old_replica(cluster, 1)
        fees = [
            cluster.log_statement(f"INSERT INTO events (day, id) VALUES ({day}, 1) RETURNING fee") for day in range(2)
        ]
        enum_result = cluster.log_statement("SELECT count(*) FROM events WHERE status = 'delivered'")
        if fees == [[(2,)], [(2,)]] and enum_result == [(0,)]:
            return False, "both shards have the committed function and enum"
        if "BLOCKED" in cluster.run_command("cluster", "status").stdout:
            return False, "the shard is BLOCKED"
        if isinstance(fees[1], str):
            raise RuntimeError(f"shard 1 does not serve: {fees[1]}")
        return True, f"the default stores {fees} on the two shards; the new enum value gives {enum_result}"


report_verdict(run_trial)
