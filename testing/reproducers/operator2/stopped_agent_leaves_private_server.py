#!/usr/bin/python3
"""An agent receives SIGTERM during the restore of a partition, and later starts beside an unfinished staging."""

import contextlib
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from common import Cluster, log_message, wait_until


def is_running(pid):
    return Path(f"/proc/{pid}/cwd").exists()


def list_private_pids(replica_directory):
    pids = []
    for pid_file in replica_directory.glob("export-*/data/postmaster.pid"):
        with contextlib.suppress(FileNotFoundError):
            pids += pid_file.read_text().split()[:1]
    return pids


with Cluster(shards=1) as cluster:
    # The export queues about 1 MB of rows, and then waits for the command.
    cluster.create_table("events", partition_count=1, row_count=100_000)
    location = cluster.work_directory / "repository"
    cluster.run_command("repository", "init", location, check=True)
    cluster.run_command("repository", "backup", check=True)
    replica_directory = cluster.directory / "data/shard-0/shard-0"
    agent_pid = (cluster.directory / "logs/shard-0.pid").read_text()

    restore = cluster.start_command("restore", location, "--partition=events_0", "--into=recovered")
    wait_until(lambda: list_private_pids(replica_directory), 180, "the private server", 0.02)
    restore.send_signal(signal.SIGSTOP)
    private_pids = list_private_pids(replica_directory)
    if not private_pids:
        raise RuntimeError("the restore ended before the agent was stopped")
    cluster.send_signal(["shard-0"], signal.SIGTERM)
    wait_until(lambda: not is_running(agent_pid), 120, "the exit of the agent")
    problems = [f"PostgreSQL process {pid} outlives its agent" for pid in private_pids if is_running(pid)]
    restore.kill()

    # A node that is killed while it extracts a base backup leaves this directory.
    (replica_directory / "restore/data").mkdir(parents=True)
    cluster.start_nodes(["shard-0"])
    cluster.wait_until_healthy()
    cluster.run_command("restore", location, "--partition=events_0", "--into=recovered", check=True)
    if cluster.log_statement("SELECT count(*) FROM recovered") != [(100_000,)]:
        problems.append("the repeated restore does not have 100,000 rows")
    if (replica_directory / "restore").exists():
        problems.append("the unfinished staging remains after a restart")

for problem in problems:
    print("BUG:", problem)
log_message("finished")
sys.exit(1 if problems else 0)
