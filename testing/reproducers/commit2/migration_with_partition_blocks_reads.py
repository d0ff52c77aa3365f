"""A migration that ends with a new partition still stops the cross-shard reads of all tables (clients-7).

The migration creates a type, rewrites events, and creates a partition. Its coordinator is paused,
which stands for the duration of a long copy.

Expected: a cross-shard read of another table succeeds meanwhile.
Actual: it gets 40001 after 30 s, for as long as the change runs.
With --control the migration creates the partition before the ALTER TABLE.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main, wait_until

ALTER = "ALTER TABLE events ALTER amount TYPE bigint"
CREATE = "CREATE TABLE visits_2 PARTITION OF visits FOR VALUES FROM (2) TO (3)"


def run_trial():
    with Cluster(shards=2) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_table("events", partition_count=2, row_count=2)
        cluster.create_table("visits", partition_count=2, row_count=2)
        cluster.create_table("orders", partition_count=2, row_count=2)
        client, runner = cluster.open_connection(), cluster.open_connection()
        statements = f"{CREATE}; {ALTER}" if IS_CONTROL else f"{ALTER}; {CREATE}"
        cluster.send_signal(["coordinator-0"], signal.SIGSTOP)
        migration = executor.submit(
            execute_statement, runner, f"BEGIN; CREATE TYPE mood AS ENUM ('good'); {statements}; COMMIT"
        )
        try:
            query = "SELECT id FROM lockstep.changes WHERE state = 'RUNNING'"
            wait_until(lambda: client.execute(query).fetchall(), 30, "a RUNNING change")
            start_time = time.monotonic()
            result = execute_statement(client, "SELECT count(*) FROM orders")
            log_message(f"the read got {result} after {time.monotonic() - start_time:.1f} s")
        finally:
            cluster.send_signal(["coordinator-0"], signal.SIGCONT)
        log_message("the migration got", migration.result())
        return report_verdict(result != [(2,)], f"the read of another table got {result}")


run_main(run_trial)
