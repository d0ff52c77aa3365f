#!/usr/bin/python3
"""With a cluster file from before add-shards, `rotate-password postgres` exits with 0 and omits the added shard.

--control: the operator has the current cluster file.
"""

import shutil

from trial_support import IS_CONTROL, log_message, report_verdict
from common import Cluster


def run_trial():
    with Cluster(shards=1) as cluster:
        operator_directory = cluster.work_directory / "second-operator"
        shutil.copytree(cluster.directory / "credentials", operator_directory / "credentials")
        shutil.copy(cluster.directory / "cluster.json", operator_directory)
        cluster.run_command("cluster", "add-shards", "--count", 1, check=True)
        if IS_CONTROL:
            shutil.copy(cluster.directory / "cluster.json", operator_directory)
        old_urls = [cluster.get_primary_url(shard_id) for shard_id in range(2)]
        rotation = cluster.run_command("cluster", "rotate-password", "--cluster", operator_directory, "postgres")
        log_message("rotate-password: exit", rotation.returncode)
        accepts = [cluster.log_statement("SELECT 1", url) == [(1,)] for url in old_urls]
        return (
            rotation.returncode == 0 and any(accepts),
            f"rotate-password exits with {rotation.returncode}; shards 0 and 1 accept the old password: {accepts}",
        )


report_verdict(run_trial)
