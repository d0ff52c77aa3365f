#!/usr/bin/python3
"""A primary that restarts without reaching the metadata is never replaced.

The coordinator and shard-2 restart together, as after a power loss. shard-2 then reaches every node but the metadata.

Expected ("its node does not reach the metadata while a standby's does: 8 to 14 s"): a standby takes over.
Actual: shard 2 has no running primary, and its clients get 40001 until the network heals.
With --control shard-2 reaches the metadata.
"""

import threading

from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main, wait_until
from node_proxy import start_behind_proxies


def run_trial():
    is_forwarding = threading.Event()
    if IS_CONTROL:
        is_forwarding.set()
    with Cluster(shards=3, replicas=3) as cluster, cluster.open_connection() as connection:
        cluster.create_table("events", partition_count=3)
        cluster.kill_nodes(["coordinator-0", "shard-2"])
        start_behind_proxies(cluster, "shard-2", ["metadata-0"], is_forwarding)
        try:
            wait_until(
                lambda: any(node["name"] == "shard-2" and node["up"] for node in cluster.get_status()["nodes"]),
                60,
                "shard-2 to answer",
            )
            cluster.start_nodes(["coordinator-0"])
            for _ in range(2):
                reply = execute_statement(connection, "UPDATE events SET amount = 2 WHERE id < 3")
                log_message("UPDATE ->", reply)
                if reply == "UPDATE 3":
                    break
            cluster.log_command("cluster", "status")
        finally:
            is_forwarding.set()
        return report_verdict(reply != "UPDATE 3", f"the last write got: {reply}")


run_main(run_trial)
