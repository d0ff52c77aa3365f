#!/usr/bin/python3
"""The identity sequence of a sharded table can be UNLOGGED, so a clean restart repeats its values.

Expected: the ids after `cluster down` and `cluster up` are new, or CREATE TABLE is refused.
Actual: they start at 1 again. --control omits the option.
"""

import psycopg
from backup_trial import IS_CONTROL, Cluster, execute_statements, report_verdict


def run_trial():
    with Cluster(shards=1) as cluster:
        option = "" if IS_CONTROL else "(UNLOGGED)"
        definition = f"day int, id bigint GENERATED ALWAYS AS IDENTITY {option}, PRIMARY KEY (day, id)"
        try:
            execute_statements(cluster, [f"CREATE TABLE events ({definition}) PARTITION BY RANGE (day)"])
        except (psycopg.errors.FeatureNotSupported, psycopg.errors.SyntaxError) as error:
            return False, f"the option is refused: {error}"
        cluster.create_partitions("events", range(2))
        execute_statements(cluster, ["INSERT INTO events (day) VALUES (0), (0), (0)"])
        cluster.run_command("cluster", "down", check=True)
        cluster.run_command("cluster", "up", check=True)
        execute_statements(cluster, ["INSERT INTO events (day) VALUES (1), (1), (1)"])
        ids = [row_id for (row_id,) in cluster.log_statement("SELECT id FROM events ORDER BY day, id")]
        return len(set(ids)) != 6, f"the ids before and after a clean restart are {ids}"


report_verdict(run_trial)
