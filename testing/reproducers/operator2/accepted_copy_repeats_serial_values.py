#!/usr/bin/python3
"""After accept-data-loss with a copy from before add-shards, two shards generate the same serial values for ever.

--control: add-shards precedes the surviving copy.
"""

from trial_support import IS_CONTROL, accept_old_replica, copy_replica, execute_statements, report_verdict
from common import Cluster


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster:
        if IS_CONTROL:
            cluster.run_command("cluster", "add-shards", "--count", 1, check=True)
        copy_replica(cluster, 0)
        if not IS_CONTROL:
            cluster.run_command("cluster", "add-shards", "--count", 1, check=True)
        accept_old_replica(cluster, 0)
        cluster.wait_until_healthy()
        # The table is newer than the loss, so no lost row or sequence position explains a repeated value.
        execute_statements(
            cluster, "CREATE TABLE events (day int, id bigserial, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
        )
        cluster.create_partitions("events", range(2))
        for _ in range(20):
            execute_statements(cluster, "INSERT INTO events (day) VALUES (0)", "INSERT INTO events (day) VALUES (1)")
        [(row_count, id_count)] = execute_statements(cluster, "SELECT count(*), count(DISTINCT id) FROM events")
        return id_count != row_count, f"{row_count} new rows have {id_count} distinct generated ids"


report_verdict(run_trial)
