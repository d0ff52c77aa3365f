#!/usr/bin/python3
"""After accept-data-loss, shard 0 generates again the ids that it had generated for rows of another shard.

Expected (SQ8): no generated id equals that of a surviving row, and an explicit id near the limit exhausts nothing.
The command is killed once it has recorded the acceptance. The shard, which has old sequences and an old routine, must
refuse clients until a repetition has finished. --uninterrupted lets the first command finish beside a waiting client.
"""

import sys
import threading

import psycopg

from trial_support import copy_replica, execute_statements, report_verdict, restore_old_replica
from common import Cluster, wait_until

# Shard 0 generates the values of an ordered INSERT ... SELECT.
INSERT_ROWS = "INSERT INTO events (day) SELECT n % 2 FROM generate_series(1, 20) n ORDER BY n RETURNING id"
INSERT_AGAIN = "INSERT INTO events (day) SELECT 0 FROM generate_series(1, 20)"
SET_FEE = "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT {}'"
ACCEPT_LOSS = ("cluster", "accept-data-loss", 0, "--confirm")
IS_INTERRUPTED = "--uninterrupted" not in sys.argv


def start_acceptance(cluster):
    """Returns whether the acceptance is recorded; the command then still runs."""
    return "accepted\n" in cluster.start_command(*ACCEPT_LOSS).stdout


def try_statement(cluster, statement):
    """Returns whether statement has succeeded. It is cancelled after 3 s."""
    try:
        with cluster.open_connection() as connection:
            timer = threading.Timer(3, connection.cancel)
            timer.start()
            try:
                connection.execute(statement)
            finally:
                timer.cancel()
                timer.join()
        return True
    except psycopg.Error as error:
        print(f"{statement}: {error}")
        return False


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
        wait_until(lambda: start_acceptance(cluster), 60, "accept-data-loss")
        command = cluster.processes[-1]
        if IS_INTERRUPTED:
            command.kill()
            command.wait()
            cluster.wait_until_healthy()
            if try_statement(cluster, "SELECT 1 / (get_fee() - 2)"):
                return True, "shard 0 runs its old routine"
            try_statement(cluster, INSERT_AGAIN)
            cluster.run_command(*ACCEPT_LOSS, check=True)
        wait_until(lambda: try_statement(cluster, INSERT_AGAIN), 120, "an insert into shard 0")
        if not IS_INTERRUPTED and command.wait() != 0:
            raise RuntimeError(f"accept-data-loss exited with {command.returncode}")
        [(row_count, id_count)] = execute_statements(cluster, "SELECT count(*), count(DISTINCT id) FROM events")
        [(fee,)] = execute_statements(cluster, "SELECT get_fee()")
        return id_count != row_count or fee != 2, f"{row_count} rows have {id_count} distinct ids; the fee is {fee}"


report_verdict(run_trial)
