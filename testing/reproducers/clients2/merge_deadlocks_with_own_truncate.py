#!/usr/bin/python3
"""clients2-8: a transaction that reloads a table deadlocks with itself when it then aggregates that table.

No other client is connected, so a retry fails too. --control empties the table with DELETE.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

EXPECTED_ROWS = {
    "SELECT count(DISTINCT id) FROM events": [(9000,)],
    "SELECT state, count(*) FROM events GROUP BY state": [("open", 9000)],
    # Needs the type modifiers and collations of the columns: "a" precedes "B" only in the column's.
    "SELECT min(code), count(DISTINCT id) FROM events": [("a1 ", 9000)],
}


def reload_and_query(connection, query):
    try:
        with connection.transaction():
            connection.execute("DELETE FROM events" if IS_CONTROL else "TRUNCATE events")
            connection.execute(
                "INSERT INTO events SELECT id % 3, id, 'open', (ARRAY['a1', 'B1'])[1 + id % 2]"
                " FROM generate_series(1, 9000) id"
            )
            return connection.execute(query).fetchall()
    except (
        psycopg.errors.DeadlockDetected,
        psycopg.errors.LockNotAvailable,
        psycopg.errors.FeatureNotSupported,
    ) as error:
        return error.sqlstate


def run_trial():
    failure_count = 0
    with Cluster() as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TYPE state AS ENUM ('open', 'closed')")
        create_table(connection, "events", 'id int, state state, code char(3) COLLATE "und-x-icu"')
        for query, expected in EXPECTED_ROWS.items():
            actual = reload_and_query(connection, query)
            log_message(f"{query}: expected {expected}, got {actual}")
            failure_count += actual != expected
    return f"{failure_count} queries waited for their own transaction" if failure_count else None


exit_with_verdict(run_trial)
