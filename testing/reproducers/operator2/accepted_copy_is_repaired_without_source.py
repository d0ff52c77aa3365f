#!/usr/bin/python3
"""accept-data-loss starts while the intact shard is down, and skips the repair of the copy's old routine.

Expected: the command copies the routine once that shard serves.
--source-stays-down (open): the command reports its failure. No client should then run the old routine.
"""

import sys
import time

from trial_support import copy_replica, execute_statements, report_verdict, restore_old_replica
from common import Cluster, wait_until

SET_RATE = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT {}'"
SOURCE_NODES = ["shard-3", "shard-4", "shard-5"]
IS_SOURCE_DOWN = "--source-stays-down" in sys.argv


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster:
        cluster.run_command("cluster", "add-shards", "--count", 1, check=True)
        execute_statements(cluster, SET_RATE.format(100))
        cluster.wait_until_healthy()
        copy_replica(cluster, 0)
        execute_statements(cluster, SET_RATE.format(120))
        cluster.kill_nodes(SOURCE_NODES)
        restore_old_replica(cluster, 0)
        wait_until(
            lambda: "accepted\n" in cluster.start_command("cluster", "accept-data-loss", 0, "--confirm").stdout,
            120,
            "accept-data-loss",
        )
        command = cluster.processes[-1]
        if not IS_SOURCE_DOWN:
            time.sleep(3)
            cluster.start_nodes(SOURCE_NODES)
        exit_code = command.wait()
        wait_until(lambda: isinstance(cluster.log_statement("SELECT 1 FROM get_rate()"), list), 120, "shard 0")
        result = cluster.log_statement("SELECT get_rate()")
        is_bug = result == [(100,)] if IS_SOURCE_DOWN else (exit_code, result) != (0, [(120,)])
        return is_bug, f"the rate is {result} after exit code {exit_code}: {command.stderr.read()}"


report_verdict(run_trial)
