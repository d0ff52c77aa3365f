#!/usr/bin/python3
"""After accept-data-loss, shard 0 generates again the ids that it had generated for rows of another shard.

Expected (SQ8): no generated id equals that of a surviving row, and an explicit id near the limit exhausts nothing.
The command is killed once it has recorded the acceptance, and repeated. --unrepeated omits the repetition, so that the
shard serves with old sequences and an old routine. --control lets the first command finish.
"""

import sys

from trial_support import IS_CONTROL, copy_replica, execute_statements, report_verdict, restore_old_replica
from common import Cluster, wait_until

# Shard 0 generates the values of an ordered INSERT ... SELECT.
INSERT_ROWS = "INSERT INTO events (day) SELECT n % 2 FROM generate_series(1, 20) n ORDER BY n RETURNING id"
SET_FEE = "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT {}'"
ACCEPT_LOSS = ("cluster", "accept-data-loss", 0, "--confirm")


def accept_loss(cluster):
    """Returns whether the acceptance is recorded."""
    command = cluster.start_command(*ACCEPT_LOSS)
    is_accepted = "accepted\n" in command.stdout
    if is_accepted and not IS_CONTROL:
        command.kill()
    command.wait()
    return is_accepted


def run_trial():
    with Cluster(shards=2, replicas=3) as cluster:
        execute_statements(
            cluster,
            SET_FEE.format(1),
            "CREATE TABLE events (day int, id serial, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)",
        )
        cluster.create_partitions("events", range(2))
        copy_replica(cluster, 0)
        execute_statements(cluster, INSERT_ROWS, "INSERT INTO events VALUES (1, 2147483647)", SET_FEE.format(2))
        restore_old_replica(cluster, 0)
        wait_until(lambda: accept_loss(cluster), 60, "accept-data-loss")
        cluster.wait_until_healthy()
        if not IS_CONTROL and "--unrepeated" not in sys.argv:
            cluster.log_command(*ACCEPT_LOSS)
        execute_statements(cluster, "INSERT INTO events (day) SELECT 0 FROM generate_series(1, 20)")
        [(row_count, id_count)] = execute_statements(cluster, "SELECT count(*), count(DISTINCT id) FROM events")
        [(fee,)] = execute_statements(cluster, "SELECT get_fee()")
        return id_count != row_count or fee != 2, f"{row_count} rows have {id_count} distinct ids; the fee is {fee}"


report_verdict(run_trial)
