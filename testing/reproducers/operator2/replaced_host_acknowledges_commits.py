#!/usr/bin/python3
"""After replace-host, the old host's PostgreSQL takes its successor's replication slot.

The old host was frozen, and resumes after the replacement. Its successor restarts once. From then on the old host
acknowledges commits, so one emptied disk loses them. --control: the old host stays frozen.
"""

import os
import shutil
import signal
import time

from trial_support import BASE_PORT, IS_CONTROL, execute_statements, log_message, report_verdict
from common import Cluster

ROW_COUNT = 20


def move_to_own_directory(cluster, node):
    """Runs node from a separate cluster directory, as on a separate host. Returns that directory."""
    directory = cluster.work_directory / "old-host"
    (directory / "data").mkdir(parents=True)
    cluster.kill_nodes([node])
    shutil.copy(cluster.directory / "cluster.json", directory)
    shutil.copytree(cluster.directory / "credentials", directory / "credentials")
    shutil.move(cluster.directory / "data" / node, directory / "data" / node)
    cluster.exit_stack.callback(cluster.run_command, "cluster", "kill", "--cluster", directory, node)
    cluster.run_command("cluster", "start", "--cluster", directory, node, check=True)
    cluster.wait_until_healthy()
    return directory


def get_receiver_pid(cluster, node):
    rows = execute_statements(cluster, "SELECT pid FROM pg_stat_wal_receiver", url=cluster.get_replica_urls(0)[node])
    return rows[0][0] if rows else None


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster:
        cluster.create_table("events", 1, 10)
        old_directory = move_to_own_directory(cluster, "shard-2")
        cluster.run_command("cluster", "pause", "--cluster", old_directory, "shard-2", check=True)
        cluster.run_command(
            "cluster",
            "replace-host",
            "127.0.0.1",
            "127.0.0.1",
            "--nodes",
            "shard-2",
            "--base-port",
            BASE_PORT + 100,
            check=True,
        )
        cluster.start_nodes(["shard-2"])
        cluster.wait_until_healthy()
        log_message("the replacement of shard-2 has caught up")
        if not IS_CONTROL:
            cluster.run_command("cluster", "resume", "--cluster", old_directory, "shard-2", check=True)
            log_message("the old host has resumed")
        cluster.kill_nodes(["shard-2"])
        time.sleep(6)
        cluster.start_nodes(["shard-2"])
        wait_result = cluster.run_command("cluster", "wait", "--timeout", "60s" if IS_CONTROL else "8s")
        log_message("cluster wait: exit", wait_result.returncode)

        with cluster.open_connection() as connection:
            connection.execute("SELECT count(*) FROM events")
            os.kill(get_receiver_pid(cluster, "shard-1"), signal.SIGSTOP)
            for row_id in range(ROW_COUNT):
                connection.execute(f"INSERT INTO events VALUES (0, {1000 + row_id}, 1, 'acknowledged')")
            cluster.kill_nodes(["shard-0", "shard-1"])
        shutil.rmtree(cluster.directory / "data" / "shard-0")
        cluster.start_nodes(["shard-0", "shard-1"])
        rows = cluster.log_statement("SELECT count(*) FROM events WHERE body = 'acknowledged'")
        if rows == [(ROW_COUNT,)]:
            return False, f"all {ROW_COUNT} acknowledged rows are present"
        if isinstance(rows, str):
            report = cluster.run_command("cluster", "accept-data-loss", 0).stdout
            if "acknowledged writes are lost" not in report:
                raise RuntimeError(f"shard 0 does not serve: {rows}")
            return True, f"after one emptied disk: {report}"
        return True, f"{rows[0][0]} of {ROW_COUNT} acknowledged rows are present after one emptied disk"


report_verdict(run_trial)
