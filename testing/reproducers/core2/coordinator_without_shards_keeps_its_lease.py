#!/usr/bin/python3
"""A coordinator that reaches the metadata and no shard node keeps its lease, although another one is healthy.

coordinator-0 holds the lease, and reaches the shard nodes through TCP proxies, which stop forwarding.
A change is submitted, and shard-2 is killed.

Expected (P4): coordinator-1 takes over, replaces the primary of shard 2 and ends the change.
Actual: no failover starts, and shard 2 is unavailable until the network heals.
With --control the proxies keep forwarding. With --no-kill only the change runs; it stays RUNNING.
With --no-peer the holder does not reach coordinator-1 either.
"""

import sys
import threading
import time

from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main, wait_until
from node_proxy import start_behind_proxies

TIMEOUT_SECONDS = 55


def is_leader(cluster, node_name):
    return any(node["name"] == node_name and node["leader"] for node in cluster.get_status()["nodes"])


def run_trial():
    is_forwarding = threading.Event()
    is_forwarding.set()
    with Cluster(shards=3, replicas=3, coordinators=2) as cluster, cluster.open_connection() as connection:
        cluster.create_table("events", partition_count=3)
        cluster.kill_nodes(["coordinator-0", "coordinator-1"])
        peer_names = ["shard-0", "shard-1", "shard-2"] + (["coordinator-1"] if "--no-peer" in sys.argv else [])
        start_behind_proxies(cluster, "coordinator-0", peer_names, is_forwarding)
        wait_until(lambda: is_leader(cluster, "coordinator-0"), 60, "coordinator-0 to hold the lease")
        cluster.start_nodes(["coordinator-1"])
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            is_forwarding.clear()
        try:
            deadline = time.monotonic() + TIMEOUT_SECONDS
            change = cluster.start_command("alter", "--id", "add-note", "-c", "ALTER TABLE events ADD note text")
            if "--no-kill" not in sys.argv:
                cluster.kill_nodes(["shard-2"])
            reply = None
            while (reply != "UPDATE 3" or change.poll() is None) and time.monotonic() < deadline:
                reply = execute_statement(connection, "UPDATE events SET amount = 2 WHERE id < 3")
                time.sleep(1)
            log_message("UPDATE ->", reply)
            exit_code = change.poll()
            cluster.log_command("status", "add-note")
            cluster.log_command("cluster", "status")
        finally:
            is_forwarding.set()
        return report_verdict(
            reply != "UPDATE 3" or exit_code != 0,
            f"the exit code of alter is {exit_code}, and the last write got: {reply}",
        )


run_main(run_trial)
