"""After a completed DROP of any partition, an UPDATE of the key that matches no row gets 23514.

Expected: UPDATE 0, as before the drop, in PostgreSQL and in 0.2.0.
Actual: 23514 "no partition of relation found for row", until other DDL raises the catalog version.
With --control no partition is dropped.
"""

import time

from trial_support import IS_CONTROL, Cluster, report_verdict, run_main

UPDATE = "UPDATE events SET day = 99 WHERE day = 1 AND id = -1"


def run_trial():
    with Cluster(shards=2) as cluster:
        cluster.create_table("events", partition_count=4, row_count=4)
        if (result := cluster.log_statement(UPDATE)) != "UPDATE 0":
            raise RuntimeError(f"the UPDATE before the drop got {result}")
        if not IS_CONTROL:
            cluster.open_connection().execute("DROP TABLE events_3")
        time.sleep(5)
        result = cluster.log_statement(UPDATE)
        return report_verdict(result != "UPDATE 0", f"the UPDATE of no row got {result}")


run_main(run_trial)
