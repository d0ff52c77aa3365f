#!/usr/bin/python3
"""A copy whose ALTER INDEX ... RENAME names a serial column's sequence is COMMITTED, and no shard can ever swap.

PostgreSQL's ALTER INDEX ... RENAME accepts any relation.

Expected (P1): the sequence is renamed, or the change is refused and the table is unchanged.
Actual: COMMITTED. Every shard is BLOCKED in SWAP with 42P01, and every statement on the table gets 40001.
With --control the statement renames the primary key's index.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main


def run_trial():
    with Cluster(shards=2) as cluster, cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE events (day int, id serial, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
        )
        cluster.create_partitions("events", range(2))
        connection.execute("INSERT INTO events (day) VALUES (0), (1)")
        relation = "events_pkey" if IS_CONTROL else "events_id_seq"
        cluster.log_command(
            "alter", "-c", f"ALTER TABLE events ALTER amount TYPE bigint; ALTER INDEX {relation} RENAME TO renamed"
        )
        reply = execute_statement(connection, "INSERT INTO events (day) VALUES (0), (1)")
        status_lines = cluster.run_command("cluster", "status").stdout.splitlines()
        log_message(*(f"\n{line}" for line in status_lines if "BLOCKED" in line))
        return report_verdict(reply != "INSERT 0 2", f"an INSERT after the change got: {reply}")


run_main(run_trial)
