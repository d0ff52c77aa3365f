#!/usr/bin/python3
"""The runbook's restore of a stopped cluster's copy fails if a shard was removed after the copy.

Expected: `cluster up` refuses data directories that precede the cluster file, and the whole directory restores.
--add adds a shard instead. --control: the membership does not change.
"""

import shutil
import subprocess
import sys

from trial_support import IS_CONTROL, log_message, report_verdict
from common import Cluster


def run_trial():
    with Cluster(shards=2) as cluster:
        cluster.create_table("events", 4, 400)
        copy_directory = cluster.work_directory / "backup"
        cluster.run_command("cluster", "down", check=True)
        subprocess.run(["cp", "-a", cluster.directory, copy_directory], check=True)
        cluster.run_command("cluster", "up", check=True)
        if not IS_CONTROL:
            command = ("add-shards", "--count", 1) if "--add" in sys.argv else ("remove-shards", 1)
            cluster.run_command("cluster", *command, check=True)
        cluster.run_command("cluster", "down", check=True)
        shutil.rmtree(cluster.directory / "data")
        subprocess.run(["cp", "-a", copy_directory / "data", cluster.directory / "data"], check=True)
        startup = cluster.run_command("cluster", "up")
        log_message("cluster up: exit", startup.returncode, startup.stderr[-300:])
        if not IS_CONTROL and (startup.returncode != 2 or "restore the whole directory" not in startup.stderr):
            return True, f"cluster up exits with {startup.returncode} and does not name the newer cluster file"
        cluster.run_command("cluster", "down", check=True)
        shutil.rmtree(cluster.directory)
        subprocess.run(["cp", "-a", copy_directory, cluster.directory], check=True)
        cluster.run_command("cluster", "up", check=True)
        rows = cluster.log_statement("SELECT count(*) FROM events")
        return rows != [(400,)], f"count(*) of 400 rows gives {rows}"


report_verdict(run_trial)
