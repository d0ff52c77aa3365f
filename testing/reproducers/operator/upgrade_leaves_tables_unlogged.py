#!/usr/bin/python3
"""A promoted primary converts no UNLOGGED table of release 0.2.0 if one with a recent sequence is referenced.

The script creates the tables of that release as the superuser without event triggers, and kills the primary, as a
rolling upgrade does. It then inserts a row into each table and restarts the cluster.
Expected (P5): the rows remain, and the serial column continues. Actual: they are lost. --control has no foreign key.
"""

import time

from backup_trial import IS_CONTROL, Cluster, execute_statements, report_verdict

TABLES = ["batches", "batch_items", "sessions"]
OLD_TABLES = f"""
    SET session_replication_role = replica; SET ROLE lockstep_routine;
    CREATE UNLOGGED TABLE batches (id serial PRIMARY KEY);
    CREATE UNLOGGED TABLE batch_items (batch_id int {"" if IS_CONTROL else "REFERENCES batches"});
    CREATE UNLOGGED TABLE sessions (id int PRIMARY KEY)
"""


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster:
        cluster.wait_until_healthy()
        password = cluster.read_json("credentials/passwords.json")["postgresSuperuser"]
        address = cluster.get_replica_urls(0)["shard-0"].split("@")[1]
        with cluster.open_connection(f"postgresql://lockstep_admin:{password}@{address}") as superuser:
            superuser.execute(OLD_TABLES)
        cluster.kill_nodes(["shard-0"])
        cluster.log_statement("SELECT count(*) FROM sessions")
        query = "SELECT relpersistence::text FROM pg_class WHERE relname = 'sessions'"
        deadline = time.monotonic() + 30
        while cluster.log_statement(query) != [("p",)] and time.monotonic() < deadline:
            time.sleep(2)
        cluster.log_statement("INSERT INTO batches DEFAULT VALUES")
        execute_statements(cluster, [f"INSERT INTO {table} VALUES (100)" for table in TABLES])
        cluster.log_statement("SELECT relname FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r'")
        cluster.run_command("cluster", "down", check=True)
        cluster.run_command("cluster", "up", check=True)
        cluster.log_statement("INSERT INTO batches DEFAULT VALUES")
        row_counts = cluster.log_statement("SELECT " + ", ".join(f"(SELECT count(*) FROM {table})" for table in TABLES))
        return row_counts != [(3, 1, 1)], f"after a clean restart {TABLES} have {row_counts} rows; expected 3, 1, 1"


report_verdict(run_trial)
