"""A table whose constraint uses an extension's prefix operator can no longer be changed.

--control calls the operator's function instead.
"""

from trial_support import IS_CONTROL, Cluster, execute_statement, report_verdict, run_main


def run_trial():
    with Cluster(shards=1) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE EXTENSION intarray")
        connection.execute(
            f"CREATE TABLE events (day int, id int, amount int, tags int[] CHECK ({'icount' if IS_CONTROL else '#'}"
            " (tags) < 10), PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
        )
        cluster.create_partitions("events", [0])
        results = [
            execute_statement(connection, f"ALTER TABLE events {action}")
            for action in ("ADD note text", "ALTER amount TYPE bigint")
        ]
        return report_verdict(results != ["ALTER TABLE"] * 2, str(results))


run_main(run_trial)
