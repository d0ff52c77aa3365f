#!/usr/bin/python3
"""An ARRAY constructor whose elements have one type modifier, such as varchar(20) or numeric(9,2).

Expected: the usual conversion of a column to an array commits, a table with such a generated column or
CHECK can be rewritten, and add-shards copies it. Actual: "cannot cast type anyarray to text[]".

--control uses types without a modifier.
"""

from trial_support import IS_CONTROL, Cluster, run_main

TEXT_TYPE, NUMBER_TYPE = ("varchar", "numeric") if IS_CONTROL else ("varchar(20)", "numeric(9,2)")
CASES = {
    "tags": (f"tag {TEXT_TYPE}", "ALTER tag TYPE text[] USING ARRAY[tag]"),
    "prices": (f"price {NUMBER_TYPE}", f"ALTER price TYPE {NUMBER_TYPE}[] USING ARRAY[price]"),
    "routes": (
        f"origin {TEXT_TYPE}, target {TEXT_TYPE}, stops varchar[] GENERATED ALWAYS AS (ARRAY[origin, target]) STORED",
        "ALTER id TYPE bigint",
    ),
    "transfers": (
        f"payer {TEXT_TYPE}, origin {TEXT_TYPE}, target {TEXT_TYPE}, CHECK (payer = ANY (ARRAY[origin, target]))",
        "ALTER id TYPE bigint",
    ),
}


def find_violations():
    violations = []
    with Cluster(shards=1) as cluster:
        for table, (columns, action) in CASES.items():
            with cluster.open_connection() as connection:
                connection.execute(
                    f"CREATE TABLE {table} (day int, id int, {columns}, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
                )
                cluster.create_partitions(table, range(1))
                connection.execute(f"INSERT INTO {table} (day, id) VALUES (0, 1)")
            result = cluster.log_statement(f"ALTER TABLE {table} {action}")
            if result != "ALTER TABLE":
                violations.append(f"{table}: {result}")
        addition = cluster.run_command("cluster", "add-shards", "--count", "1")
        if addition.returncode:
            violations.append(f"add-shards exits with {addition.returncode}: {addition.stderr.strip()[-300:]}")
    return violations


run_main(find_violations)
