#!/usr/bin/python3
"""`accept-data-loss 0` copies another shard's routine grants to shard 0, where they expose a revoked table.

The routine and the REVOKE both precede the accepted copy. Expected: application still gets 42501.
--control accepts an old copy of shard 1 instead.
"""

import time

from trial_support import IS_CONTROL, accept_old_replica, copy_replica, execute_statements, report_verdict
from common import Cluster


def run_trial():
    shard_id = 1 if IS_CONTROL else 0
    with Cluster(shards=2, replicas=3) as cluster:
        cluster.create_table("events", partition_count=2)
        execute_statements(
            cluster,
            "CREATE TABLE salaries (amount int)",
            "INSERT INTO salaries VALUES (42)",
            "REVOKE ALL ON salaries FROM application, reader",
            "CREATE FUNCTION read_salary() RETURNS int LANGUAGE plpgsql"
            " AS 'BEGIN RETURN (SELECT amount FROM salaries); END'",
        )
        application_url = cluster.get_login_url("application")
        assert "42501" in cluster.log_statement("SELECT read_salary()", application_url)
        copy_replica(cluster, shard_id)
        execute_statements(cluster, "UPDATE events SET amount = 2")
        time.sleep(3)  # The metadata records the position of that write.
        accept_old_replica(cluster, shard_id)
        reply = cluster.log_statement("SELECT read_salary()", application_url)
        if isinstance(reply, str) and "42501" not in reply:
            raise RuntimeError(reply)
        return isinstance(reply, list), f"after accept-data-loss {shard_id}, application's read_salary() gets {reply}"


report_verdict(run_trial)
