#!/usr/bin/python3
"""A gateway that cannot reach the metadata decides DDL from its stale catalog, and reports success.

gateway-1 reaches the metadata through a TCP proxy, which stops forwarding. gateway-0 then creates a unique index and
a partition, and drops another partition. gateway-1 receives four statements that concern those relations.

Expected (P9): each statement has PostgreSQL's effect, or fails.
Actual: DROP INDEX IF EXISTS, DROP TABLE IF EXISTS and CREATE TABLE IF NOT EXISTS succeed without an effect. CREATE
TABLE creates an unpartitioned table with a partition's name, whose acknowledged row no gateway returns afterwards.
With --control the proxy keeps forwarding.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main
from node_proxy import start_behind_proxies

ISOLATION_SECONDS = 15
# Each statement, and a query that returns true if it has had its effect.
CASES = [
    ("DROP INDEX IF EXISTS orders_unique", "SELECT count(*) = 0 FROM pg_indexes WHERE indexname = 'orders_unique'"),
    ("DROP TABLE IF EXISTS events_2", "SELECT count(*) = 0 FROM events WHERE day = 2"),
    (
        "CREATE TABLE IF NOT EXISTS visits_1 PARTITION OF visits FOR VALUES FROM (1) TO (2)",
        "SELECT count(*) = 1 FROM lockstep.partitions WHERE partition_name = 'visits_1'",
    ),
    (
        "CREATE TABLE events_3 (id bigint); INSERT INTO events_3 VALUES (77)",
        "SELECT count(*) = 1 FROM events_3 WHERE id = 77",
    ),
]


def run_trial():
    is_forwarding = threading.Event()
    is_forwarding.set()
    cluster = Cluster(shards=2)
    cluster.options = (*cluster.options[:-1], 2)
    with cluster, cluster.open_connection() as connection, ThreadPoolExecutor(len(CASES)) as executor:
        isolated_url = cluster.get_status()["gateways"][1]
        for table in "events", "orders", "visits":
            connection.execute(
                f"CREATE TABLE {table} (day int, id bigint, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
            )
            cluster.create_partitions(table, range(2))
        cluster.kill_nodes(["gateway-1"])
        start_behind_proxies(cluster, "gateway-1", ["metadata-0"], is_forwarding)
        cluster.wait_until_healthy()
        isolated_connections = [cluster.open_connection(isolated_url) for _ in CASES]
        isolated_connections[0].execute("SELECT count(*) FROM events")
        if not IS_CONTROL:
            is_forwarding.clear()
        connection.execute("CREATE UNIQUE INDEX orders_unique ON orders (day, amount)")
        cluster.create_partitions("events", [2, 3])
        connection.execute("INSERT INTO events VALUES (2, 1, 1)")
        connection.execute("DROP TABLE visits_1")
        futures = [
            executor.submit(execute_statement, isolated, statement)
            for isolated, (statement, _) in zip(isolated_connections, CASES)
        ]
        deadline = time.monotonic() + ISOLATION_SECONDS
        while time.monotonic() < deadline and not all(future.done() for future in futures):
            time.sleep(0.2)
        is_forwarding.set()
        wrong_count = 0
        for future, (statement, query) in zip(futures, CASES):
            reply = future.result()
            has_effect = connection.execute(query).fetchone()[0]
            log_message(f"{statement} -> {reply}; has its effect: {has_effect}")
            wrong_count += not reply.startswith("ERROR") and not has_effect
        return report_verdict(wrong_count > 0, f"{wrong_count} of {len(CASES)} statements succeeded without an effect")


run_main(run_trial)
