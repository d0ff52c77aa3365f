#!/usr/bin/python3
"""After accept-data-loss, shard 0 generates again the ids that it had generated for rows of another shard.

Expected (SQ8): no generated id equals that of a surviving row. --control runs the documented setval after the loss.
"""

from trial_support import IS_CONTROL, accept_old_replica, copy_replica, execute_statements, report_verdict
from common import Cluster

# Shard 0 generates the values of an ordered INSERT ... SELECT.
INSERT_ROWS = "INSERT INTO events (day) SELECT n % 2 FROM generate_series({}) n ORDER BY n RETURNING id"


def run_trial():
    with Cluster(shards=2, replicas=3) as cluster:
        execute_statements(
            cluster, "CREATE TABLE events (day int, id bigserial, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
        )
        cluster.create_partitions("events", range(2))
        copy_replica(cluster, 0)
        execute_statements(cluster, INSERT_ROWS.format("1, 20"))
        accept_old_replica(cluster, 0)
        cluster.wait_until_healthy()
        if IS_CONTROL:
            execute_statements(cluster, "SELECT setval(pg_get_serial_sequence('events', 'id'), max(id)) FROM events")
        execute_statements(cluster, "INSERT INTO events (day) SELECT 0 FROM generate_series(1, 20)")
        [(row_count, id_count)] = execute_statements(cluster, "SELECT count(*), count(DISTINCT id) FROM events")
        return id_count != row_count, f"{row_count} rows have {id_count} distinct generated ids"


report_verdict(run_trial)
