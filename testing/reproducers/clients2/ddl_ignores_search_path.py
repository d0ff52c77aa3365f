#!/usr/bin/python3
"""clients2-5: TRUNCATE and DROP TABLE destroy a sharded table that the session's search path does not contain.

--control uses unpartitioned tables, for which PostgreSQL resolves the names.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict

STATEMENTS = {"events": "TRUNCATE events", "orders": "DROP TABLE IF EXISTS orders"}


def run_trial():
    damaged_tables = []
    with Cluster() as cluster:
        for table, statement in STATEMENTS.items():
            with cluster.open_connection() as connection:
                if IS_CONTROL:
                    connection.execute(f"CREATE TABLE {table} (day int, id int)")
                else:
                    create_table(connection, table, "id int")
                connection.execute(f"INSERT INTO {table} VALUES (0, 1), (1, 2), (2, 3)")
                connection.execute("SET search_path = staging")
                for sql in (f"SELECT count(*) FROM {table}", statement):
                    try:
                        print(sql, "->", connection.execute(sql).statusmessage)
                    except (psycopg.errors.UndefinedTable, psycopg.errors.FeatureNotSupported) as error:
                        print(sql, "->", error.sqlstate)
            if cluster.log_statement(f"SELECT count(*) FROM public.{table}") != [(3,)]:
                damaged_tables.append(table)
    return f"with search_path = staging, the rows of {damaged_tables} in public are gone" if damaged_tables else None


exit_with_verdict(run_trial)
