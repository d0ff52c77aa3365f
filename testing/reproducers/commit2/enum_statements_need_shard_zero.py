"""While adopted server 0 is down, prepared statements with an enum fail on the healthy server 1.

A client prepares and describes an INSERT with an enum parameter and a SELECT with an enum column, and
executes both on server 1. Server 0 stops. 11 s later the client executes both again.

Expected: both succeed, as in 0.2.0; they use only server 1.
Actual: the gateway cannot translate the type's OID without server 0, and uses it untranslated.
With --control server 0 keeps running.
"""

import time

from trial_support import (
    IS_CONTROL,
    AdoptedCluster,
    execute_prepared,
    log_message,
    prepare_and_describe,
    report_verdict,
    run_main,
)


def execute_statements(connection, row_id):
    start_time = time.monotonic()
    results = [execute_prepared(connection, "insert", row_id, "paid"), execute_prepared(connection, "select", 1)]
    log_message(results, f"after {time.monotonic() - start_time:.1f} s")
    return [result for result in results if result.startswith("ERROR")]


def run_trial():
    with AdoptedCluster(shards=2) as cluster:
        for shard_id in range(2):
            with cluster.open_connection(cluster.get_primary_url(shard_id)) as server:
                # Servers with different histories have different OIDs.
                server.execute("CREATE TABLE earlier (body text); DROP TABLE earlier;" * (1 + 5 * shard_id))
                server.execute(
                    "SET ROLE table_owner; CREATE TYPE order_state AS ENUM ('new', 'paid');"
                    "CREATE TABLE orders (day int, id int, state order_state, PRIMARY KEY (day, id))"
                    " PARTITION BY RANGE (day);"
                    f"CREATE TABLE orders_{shard_id} PARTITION OF orders FOR VALUES FROM ({shard_id}) TO ({shard_id + 1})"
                )
        cluster.adopt_table("orders")
        client = cluster.open_connection()
        prepare_and_describe(client, "insert", "INSERT INTO orders VALUES (1, $1, $2)")
        prepare_and_describe(client, "select", "SELECT state FROM orders WHERE day = 1 AND id = $1")
        initial_errors = execute_statements(client, 1)
        if not IS_CONTROL:
            cluster.control_server(0, "stop")
        time.sleep(11)
        errors = [error for error in execute_statements(client, 2) if error not in initial_errors]
        return report_verdict(bool(errors), f"{len(errors)} statements on server 1 began to fail: {errors}")


run_main(run_trial)
