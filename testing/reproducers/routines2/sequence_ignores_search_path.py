#!/usr/bin/python3
"""routines2-4: ALTER SEQUENCE and setval advance a sharded table's sequence that is outside the search path.

--control uses unpartitioned tables.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict

STATEMENTS = {
    "events": "ALTER SEQUENCE events_id_seq RESTART WITH 1000000",
    "orders": "SELECT setval('orders_id_seq', 1000000)",
}


def run_trial():
    damaged_tables = []
    with Cluster() as cluster:
        for table, statement in STATEMENTS.items():
            with cluster.open_connection() as connection:
                if IS_CONTROL:
                    connection.execute(f"CREATE TABLE {table} (day int, id serial)")
                else:
                    create_table(connection, table, "id serial", partition_count=6)
                connection.execute(f"INSERT INTO {table} (day) SELECT n % 3 FROM generate_series(1, 30) n")
                connection.execute("SET search_path = staging")
                try:
                    print(statement, "->", connection.execute(statement).statusmessage)
                except (psycopg.errors.UndefinedTable, psycopg.errors.FeatureNotSupported) as error:
                    print(statement, "->", error.sqlstate)
            cluster.log_statement(f"INSERT INTO {table} (day) SELECT 3 + n % 3 FROM generate_series(1, 30) n")
            if cluster.log_statement(f"SELECT max(id) < 1000000 FROM {table}") != [(True,)]:
                damaged_tables.append(table)
    return (
        f"the sequences of {damaged_tables} in public were advanced with search_path = staging"
        if damaged_tables
        else None
    )


exit_with_verdict(run_trial)
