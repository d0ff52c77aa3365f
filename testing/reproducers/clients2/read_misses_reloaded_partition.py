#!/usr/bin/python3
"""clients2-1: a READ COMMITTED query omits a partition that a transaction truncates and refills.

Every committed state has 300 rows. --control empties the partitions with DELETE.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

QUERY = "SELECT count(*) FROM events"


def begin_reload(connection, days):
    connection.execute("BEGIN")
    for day in days:
        connection.execute(f"DELETE FROM events_{day}" if IS_CONTROL else f"TRUNCATE events_{day}")
        connection.execute(f"INSERT INTO events SELECT {day}, id FROM generate_series(1, 100) id")


def count_rows(connection):
    """Repeats QUERY after an error that asks for a retry."""
    try:
        return connection.execute(QUERY).fetchone()[0]
    except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
        return connection.execute(QUERY).fetchone()[0]


def run_trial():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        reader, first_loader, second_loader = (cluster.open_connection() for _ in range(3))
        create_table(reader, "events", "id int")
        reader.execute("INSERT INTO events SELECT id % 3, id FROM generate_series(1, 300) id")
        for _ in range(3):
            assert count_rows(reader) == 300
            begin_reload(first_loader, [0, 1])
            pending_count = executor.submit(count_rows, reader)
            time.sleep(1)
            second_reload = executor.submit(begin_reload, second_loader, [2])
            time.sleep(1)
            first_loader.execute("COMMIT")
            second_reload.result(30)
            time.sleep(2)
            second_loader.execute("COMMIT")
            row_count = pending_count.result(30)
            log_message(f"{QUERY} -> {row_count}")
            if row_count != 300:
                return f"the query counted {row_count} rows; every committed state has 300"
    return None


exit_with_verdict(run_trial)
