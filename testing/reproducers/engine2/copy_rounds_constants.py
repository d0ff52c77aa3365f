#!/usr/bin/python3
"""A copy that is submitted with extra_float_digits = 0 rounded floating-point constants.

Expected: 0A000 without an effect; with extra_float_digits = 1 the same change keeps each constant.
Before the fix the rows got a rounded default, and a rounded CHECK made a valid row abort the change with 23514.
"""

from trial_support import Cluster, execute_statement, run_main

REWRITE = "ALTER TABLE events ALTER amount TYPE bigint"
# (change, expression, its expected value). The second change must copy the CHECK that the first one adds.
CASES = [
    (
        REWRITE + ", ADD ratio float8 DEFAULT '0.30000000000000004'"
        ", ADD weight real DEFAULT 16777215 CHECK (weight <= '16777215')",
        "ratio",
        "0.30000000000000004",
    ),
    ("ALTER TABLE events ALTER amount TYPE numeric", "weight::int", "16777215"),
]


def find_violations():
    violations = []
    with Cluster(shards=2) as cluster, cluster.open_connection() as connection:
        cluster.create_table("events", partition_count=2, row_count=2)
        for change, expression, expected in CASES:
            connection.execute("SET extra_float_digits = 0")
            result = execute_statement(connection, change)
            if not result.startswith("ERROR 0A000") or "SET extra_float_digits" not in result:
                return [f"{change}: {result}, expected 0A000"]
            connection.execute("SET extra_float_digits = 1")
            connection.execute(change)
            rows = cluster.log_statement(f"SELECT DISTINCT ({expression})::text FROM events")
            if rows != [(expected,)]:
                violations.append(f"{expression} is {rows}, expected {expected}")
    return violations


run_main(find_violations)
