#!/usr/bin/python3
"""USING and DEFAULT call a function that reads now() and has the default volatility, VOLATILE.

Expected: 0A000 without an effect; with now() as an argument, one time for all rows.
Before the fix each partition got another time.
"""

from trial_support import Cluster, run_main

ACTIONS = {"body": "ALTER body TYPE timestamptz USING {}", "created": "ADD created timestamptz DEFAULT {}"}
FUNCTIONS = [
    "CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN now(); END'",
    "CREATE FUNCTION pass_time(timestamptz) RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'",
]


def find_violations():
    violations = []
    with Cluster(shards=2) as cluster:
        cluster.create_table("events", partition_count=4)
        for definition in FUNCTIONS:
            cluster.log_statement(definition)
        for column, action in ACTIONS.items():
            result = cluster.log_statement("ALTER TABLE events " + action.format("get_time()"))
            if not result.startswith("ERROR 0A000"):
                violations.append(f"{column}: {result}, expected 0A000")
                continue
            result = cluster.log_statement("ALTER TABLE events " + action.format("pass_time(now())"))
            if result != "ALTER TABLE":
                raise RuntimeError(result)
            times = cluster.log_statement(f"SELECT DISTINCT {column}::text FROM events")
            if len(times) != 1:
                violations.append(f"column {column} has {len(times)} different times, expected 1")
    return violations


run_main(find_violations)
