#!/usr/bin/python3
"""A primary whose node cannot reach the metadata serves nothing after any catalog change, and is never replaced.

shard-2 reaches the metadata through a TCP proxy, which stops forwarding while that node is the primary of shard 2.
It still reaches the coordinator, the gateway and its standbys. A client then creates a partition of another table.

Expected: writes to an existing partition of shard 2 continue, or a standby takes over.
Actual: each write waits for 30 s and gets 40001, until the network heals.
With --control no partition is created.
With --gateway the gateway is cut off from shard-2 instead, and reaches its standbys (core4-4).
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main, wait_until
from node_proxy import start_behind_proxies


def run_gateway_trial(cluster, update):
    cluster.wait_until_healthy()
    primary = cluster.get_status()["shards"][2]["primary"]
    cluster.kill_nodes(["gateway-0"])
    start_behind_proxies(cluster, "gateway-0", [] if IS_CONTROL else [primary], threading.Event())
    cluster.wait_until_healthy()
    with cluster.open_connection() as connection:
        reply = execute_statement(connection, update)
    return report_verdict(reply != "UPDATE 1", f"the write to shard 2 got: {reply}")


def run_trial():
    is_forwarding = threading.Event()
    is_forwarding.set()
    with Cluster(shards=3, replicas=3) as cluster, cluster.open_connection() as connection:
        cluster.create_table("events", partition_count=3)
        connection.execute("CREATE TABLE visits (day int PRIMARY KEY) PARTITION BY RANGE (day)")
        day = connection.execute("SELECT partition_name FROM lockstep.partitions WHERE shard_id = 2").fetchone()[0][-1]
        update = f"UPDATE events SET amount = 2 WHERE day = {day} AND id = {day}"
        if "--gateway" in sys.argv:
            return run_gateway_trial(cluster, update)
        cluster.kill_nodes(["shard-2"])
        start_behind_proxies(cluster, "shard-2", ["metadata-0"], is_forwarding)
        wait_until(
            lambda: (
                cluster.get_status()["shards"][2].get("primary") == "shard-2"
                and execute_statement(connection, update) == "UPDATE 1"
            ),
            90,
            "shard-2 to serve shard 2",
        )
        cluster.wait_until_healthy()
        is_forwarding.clear()
        try:
            if not IS_CONTROL:
                cluster.create_partitions("visits", [0])
            start_time = time.monotonic()
            reply = execute_statement(connection, update)
            if "40003" in str(reply):  # The write was in flight at the failover; it is idempotent.
                reply = execute_statement(connection, update)
            duration = time.monotonic() - start_time
            log_message(f"{update} -> {reply} after {duration:.1f} s")
            cluster.log_command("cluster", "status")
        finally:
            is_forwarding.set()
        return report_verdict(reply != "UPDATE 1" or duration > 35, f"the write to shard 2 got: {reply}")


run_main(run_trial)
