"""A copy commits and never swaps if a view of the adopted table names its serial column's sequence.

--control omits nextval from the view.
"""

import time

from trial_support import IS_CONTROL, AdoptedCluster, execute_statement, log_message, report_verdict, run_main


def run_trial():
    value = "1" if IS_CONTROL else "nextval('events_id_seq')"
    with AdoptedCluster(shards=1) as cluster, cluster.open_connection(cluster.get_primary_url(0)) as direct:
        direct.execute(
            "SET ROLE table_owner; CREATE TABLE events (day int, id serial, amount int, PRIMARY KEY (day, id))"
            " PARTITION BY RANGE (day); CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1);"
            f"INSERT INTO events VALUES (0, 1, 1); CREATE VIEW renumbered AS SELECT id, {value} AS new_id FROM events"
        )
        cluster.adopt_table("events")
        change = cluster.run_command("alter", "--id", "widen", "-c", "ALTER TABLE events ALTER amount TYPE bigint")
        for _ in range(25):
            stored = execute_statement(direct, "SELECT pg_typeof(amount)::text FROM events")
            if change.returncode or stored == [("bigint",)]:
                return report_verdict(False, f"alter exits with {change.returncode}, and amount is {stored}")
            time.sleep(1)
        status = cluster.run_command("status", "widen").stdout
        log_message(status)
        if "BLOCKED" not in status:
            raise TimeoutError("the shard has neither swapped nor reported BLOCKED")
        return report_verdict(True, f"COMMITTED, but the shard is BLOCKED, and amount is {stored}")


run_main(run_trial)
