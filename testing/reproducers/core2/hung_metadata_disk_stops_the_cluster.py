#!/usr/bin/python3
"""A hung disk on the metadata leader stops all metadata writes, although four of five replicas are healthy.

The leader's file system is frozen. Its process keeps sending heartbeats, so no other replica campaigns.

Expected: another replica leads, a change commits, a killed primary is replaced, and the status names the disk.
Actual: the leader stays, and no command commits until its disk returns.
With --control the disk of a follower is frozen. Requires root.
"""

import os
import sys
import time

from trial_support import IS_CONTROL, execute_statement, log_message, report_verdict, run_main
from disk_faults import LoopDiskCluster

METADATA_NODES = [f"metadata-{index}" for index in range(5)]
TIMEOUT_SECONDS = 60


def find_metadata_leader(cluster):
    return next(
        node["name"] for node in cluster.get_status()["nodes"] if node["name"] in METADATA_NODES and node["leader"]
    )


def run_trial():
    with (
        LoopDiskCluster(METADATA_NODES, disk_size="256M", shards=1, replicas=3, metadata=5) as cluster,
        cluster.open_connection() as connection,
    ):
        cluster.create_table("events", partition_count=3)
        leader = find_metadata_leader(cluster)
        follower = next(node for node in METADATA_NODES if node != leader)
        with cluster.freeze_disk(follower if IS_CONTROL else leader):
            deadline = time.monotonic() + TIMEOUT_SECONDS
            cluster.kill_nodes(["shard-0"])
            change = cluster.start_command("alter", "--id", "add-note", "-c", "ALTER TABLE events ADD note text")
            reply = None
            while reply != "UPDATE 3" and time.monotonic() < deadline:
                reply = execute_statement(connection, "UPDATE events SET amount = 2 WHERE id < 3")
                log_message("UPDATE ->", reply)
            log_message(*change.communicate(timeout=120))
            status = cluster.run_command("cluster", "status").stdout
            log_message(status)
        cluster.log_command("wait", "add-note")
        return report_verdict(
            reply != "UPDATE 3" or change.returncode != 0 or "has not completed a write" not in status,
            f"alter exited with {change.returncode}, and the last write got: {reply}",
        )


if os.getuid() != 0:
    sys.exit(77)
run_main(run_trial)
