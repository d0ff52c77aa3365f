#!/usr/bin/python3
"""The cluster's directory is restored from a copy that precedes a `release` and `adopt` of the table.

No schema change has committed since the copy. Expected: the rows stay as they are, also
after later DDL and a restart of the agents, and after the `release` and `adopt` that `cluster status` asks for.
Actual: each agent applies the table's earlier changes a second time. --control omits the `release` and `adopt`.
"""

import shutil
import subprocess

from trial_support import IS_CONTROL, AdoptedServers, log_message, report_verdict
from common import wait_until


def read_amounts(cluster):
    return [cluster.execute_on_server(shard_id, "SELECT max(amount) FROM events")[0][0] for shard_id in range(2)]


def advance_catalog_version(cluster):
    """Makes the metadata's version overtake the servers'. This `adopt` would wait for the agents."""
    for _ in range(2):
        adoption = cluster.start_command("adopt", cluster.shard_file, "spare")
        wait_until(lambda: cluster.run_command("release", "spare").returncode == 0, 120, "the adoption's record")
        adoption.kill()


def run_trial():
    with AdoptedServers() as cluster:
        for shard_id in range(2):
            cluster.create_table_on_server(shard_id, "events", shard_id)
            cluster.create_table_on_server(shard_id, "spare", shard_id)
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        cluster.run_command("alter", "-c", "ALTER TABLE events ALTER amount TYPE bigint USING amount * 100", check=True)
        cluster.run_command("verify", check=True)
        expected = read_amounts(cluster)

        data_directory, copy_directory = cluster.directory / "data", cluster.work_directory / "data-copy"
        cluster.run_command("cluster", "down", check=True)
        subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
        cluster.run_command("cluster", "up", check=True)
        if not IS_CONTROL:  # adoption.md prescribes this after any direct DDL.
            cluster.run_command("release", "events", check=True)
            cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        cluster.run_command("cluster", "down", check=True)
        shutil.rmtree(data_directory)
        shutil.move(copy_directory, data_directory)
        cluster.start_command("cluster", "up")

        def is_refused():
            return cluster.run_command("cluster", "status").stdout.count("has released table") >= 2

        if not IS_CONTROL:
            wait_until(lambda: read_amounts(cluster) != expected or is_refused(), 120, "the attachment")
            advance_catalog_version(cluster)
            cluster.kill_nodes(["shard-0", "shard-1"])
            cluster.start_command("cluster", "up")
            wait_until(lambda: read_amounts(cluster) != expected or is_refused(), 120, "the second attachment")
            if read_amounts(cluster) == expected:
                cluster.run_command("release", "events", check=True)
                cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        wait_until(lambda: cluster.run_command("verify").returncode == 0, 120, "a verified table")
        actual = read_amounts(cluster)
        log_message("the servers are verified")
        return actual != expected, f"amount was {expected} and is {actual}"


report_verdict(run_trial)
