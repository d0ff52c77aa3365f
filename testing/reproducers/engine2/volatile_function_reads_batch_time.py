#!/usr/bin/python3
"""USING and DEFAULT call a function that reads now() and has the default volatility, VOLATILE.

Expected (CS1): one time for all rows, as now() is that of the transaction, or 0A000. Actual: one for each partition.

--control has now() in the statement itself.
"""

from trial_support import IS_CONTROL, Cluster, run_main

TIME = "now()" if IS_CONTROL else "get_time()"
ACTIONS = {"body": f"ALTER body TYPE timestamptz USING {TIME}", "created": f"ADD created timestamptz DEFAULT {TIME}"}


def find_violations():
    violations = []
    with Cluster(shards=2) as cluster:
        cluster.create_table("events", partition_count=4)
        cluster.log_statement(
            "CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN now(); END'"
        )
        for column, action in ACTIONS.items():
            result = cluster.log_statement(f"ALTER TABLE events {action}")
            if result.startswith("ERROR 0A000"):
                continue
            if result != "ALTER TABLE":
                raise RuntimeError(result)
            times = cluster.log_statement(f"SELECT DISTINCT {column}::text FROM events")
            if len(times) != 1:
                violations.append(f"column {column} has {len(times)} different times, expected 1")
    return violations


run_main(find_violations)
