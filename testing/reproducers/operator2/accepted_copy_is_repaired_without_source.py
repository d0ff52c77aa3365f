#!/usr/bin/python3
"""accept-data-loss starts while the intact shard is down, and skips the repair of the copy's old routine.

Expected: the command copies the routine once that shard serves.
--earlier-loss: the other shard serves, but has had a loss. The command must not exit with 0 and leave the old routine.
--source-stays-down (open): the command reports its failure. No client should then run the old routine.
"""

import sys
import time

from trial_support import accept_old_replica, copy_replica, execute_statements, report_verdict, restore_old_replica
from common import Cluster, wait_until

SET_RATE = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT {}'"
SET_WEIGHT = "CREATE OR REPLACE FUNCTION get_weight({}) RETURNS int IMMUTABLE RETURN {}"
SHARED_NODES = ["shard-0", "shard-1", "shard-2"]
SOURCE_NODES = ["shard-3", "shard-4", "shard-5"]
IS_SOURCE_DOWN = "--source-stays-down" in sys.argv


def start_acceptance(cluster):
    """Returns the command, which still runs, once it has recorded the acceptance."""
    wait_until(
        lambda: "accepted\n" in cluster.start_command("cluster", "accept-data-loss", 0, "--confirm").stdout,
        120,
        "accept-data-loss",
    )
    return cluster.processes[-1]


def check_corrected_shard(cluster):
    """A repetition rebuilds an index with an old body (restore7-2), and reports a missing overload (restore7-1)."""
    cluster.wait_until_healthy()
    execute_statements(
        cluster,
        SET_RATE.format(120),
        SET_WEIGHT.format("int", 1),
        "CREATE TABLE crates AS SELECT 1 AS id",
        "CREATE INDEX ON crates (get_weight(id))",
        SET_WEIGHT.format("int", 2),
        SET_WEIGHT.format("bigint", 3),
    )
    cluster.run_command("cluster", "accept-data-loss", 0, "--confirm", check=True)
    if not execute_statements(cluster, "SET enable_seqscan = off", "SELECT id FROM crates WHERE get_weight(id) = 2"):
        return True, "the index misses its row"
    execute_statements(
        cluster, "SET ROLE lockstep_routine; DROP FUNCTION public.get_weight(bigint)", url=cluster.get_primary_url(1)
    )
    message = cluster.run_command("cluster", "accept-data-loss", 1, "--confirm").stderr
    return "differ from those of shard 0" not in message, f"without an overload, the command printed: {message}"


def run_trial_after_earlier_loss():
    with Cluster(shards=2, replicas=3) as cluster:
        execute_statements(cluster, SET_RATE.format(100))
        copy_replica(cluster, 1)
        accept_old_replica(cluster, 1)
        cluster.wait_until_healthy()
        copy_replica(cluster, 0)
        execute_statements(cluster, SET_RATE.format(120))
        restore_old_replica(cluster, 0)
        command = start_acceptance(cluster)
        exit_code, message = command.wait(), command.stderr.read()
        if exit_code != 1 or "differ from those of shard 1" not in message:
            return True, f"exit code {exit_code}: {message}"
        # The repetition starts while the shard has no primary (gaps7-5).
        cluster.kill_nodes(SHARED_NODES)
        repetition = cluster.start_command("cluster", "accept-data-loss", 0, "--confirm")
        time.sleep(3)
        cluster.start_nodes(SHARED_NODES)
        message = repetition.communicate()[1]
        if "differ from those of shard 1" not in message:
            return True, f"the repetition printed: {message}"
        return check_corrected_shard(cluster)


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster:
        cluster.run_command("cluster", "add-shards", "--count", 1, check=True)
        execute_statements(cluster, SET_RATE.format(100))
        cluster.wait_until_healthy()
        copy_replica(cluster, 0)
        execute_statements(cluster, SET_RATE.format(120))
        cluster.kill_nodes(SOURCE_NODES)
        restore_old_replica(cluster, 0)
        command = start_acceptance(cluster)
        if not IS_SOURCE_DOWN:
            time.sleep(3)
            cluster.start_nodes(SOURCE_NODES)
        exit_code, message = command.wait(), command.stderr.read()
        if IS_SOURCE_DOWN and (exit_code != 1 or "none of the shards [1] serves" not in message):
            raise RuntimeError(f"the missing source is not reported; exit code {exit_code}: {message}")
        wait_until(lambda: isinstance(cluster.log_statement("SELECT 1 FROM get_rate()"), list), 120, "shard 0")
        result = cluster.log_statement("SELECT get_rate()")
        is_bug = result == [(100,)] if IS_SOURCE_DOWN else (exit_code, result) != (0, [(120,)])
        return is_bug, f"the rate is {result} after exit code {exit_code}: {message}"


report_verdict(run_trial_after_earlier_loss if "--earlier-loss" in sys.argv else run_trial)
