#!/usr/bin/python3
"""A view of an adopted table compares rows with a citext column, as keyset pagination does. The table is then copied.

Expected: the view returns the same rows, or the change gets 0A000.
Actual: with citext as the second column the view returns other rows. As the first, the change is COMMITTED and its
swap is BLOCKED with 42883.

--control uses text instead of citext.
"""

import time

from trial_support import IS_CONTROL, AdoptedCluster, execute_statement, run_main

CONDITIONS = {"second_column": "(id, email) < (3, 'B')", "first_column": "(email, id) < ('b', 3)"}


def find_violations():
    violations = []
    with AdoptedCluster(shards=1) as cluster, cluster.open_connection(cluster.get_primary_url(0)) as direct:
        direct.execute(f"""
            CREATE EXTENSION citext;
            SET ROLE table_owner;
            CREATE TABLE events (day int, id bigint, amount int, email {"text" if IS_CONTROL else "citext"},
              PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1);
            INSERT INTO events SELECT 0, id, 1, 'a' FROM generate_series(1, 3) id""")
        cluster.adopt_table("events")
        for name, condition in CONDITIONS.items():
            direct.execute(f"CREATE VIEW {name} AS SELECT id FROM events WHERE {condition}")
            view_query, oid_query = f"SELECT id FROM {name} ORDER BY id", "SELECT 'events'::regclass::oid"
            expected_rows, old_oid = execute_statement(direct, view_query), execute_statement(direct, oid_query)
            result = cluster.run_command(
                "alter", "--id", name, "-c", "ALTER TABLE events ALTER amount TYPE bigint USING 1"
            )
            if result.returncode and "0A000" not in result.stdout + result.stderr:
                raise RuntimeError(result.stdout + result.stderr)
            deadline = time.monotonic() + 12
            while not result.returncode and execute_statement(direct, oid_query) == old_oid:
                if time.monotonic() > deadline:
                    status = cluster.run_command("status", name).stdout
                    return [*violations, f"{name}: COMMITTED and not swapped: {' '.join(status.split())[:250]}"]
                time.sleep(0.2)
            if (rows := execute_statement(direct, view_query)) != expected_rows:
                violations.append(f"{name}: the view returns {rows}, expected {expected_rows}")
            direct.execute(f"DROP VIEW {name}")
    return violations


run_main(find_violations)
