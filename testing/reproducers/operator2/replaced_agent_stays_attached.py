#!/usr/bin/python3
"""After replace-host, the old agent of an adopted server keeps copying, although it cannot learn of a cancellation.

The old agent was frozen during a postponed copy, and resumes after its successor has attached.
"""

import shutil

from trial_support import BASE_PORT, AdoptedServers, execute_statements, report_verdict, wait_until


def run_trial():
    with AdoptedServers(shards=1) as cluster:
        cluster.create_table_on_server(0, "events", 0, row_count=20_000)
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        server_url = cluster.get_primary_url(0)

        def read_agent_pids():
            query = "SELECT pid FROM pg_stat_activity WHERE usename = 'agent'"
            return set(execute_statements(cluster, query, url=server_url))

        old_directory = cluster.work_directory / "old-host"
        old_directory.mkdir()
        cluster.kill_nodes(["shard-0"])
        shutil.copy(cluster.directory / "cluster.json", old_directory)
        shutil.copytree(cluster.directory / "credentials", old_directory / "credentials")
        cluster.exit_stack.callback(cluster.run_command, "cluster", "kill", "--cluster", old_directory, "shard-0")
        cluster.run_command("cluster", "start", "--cluster", old_directory, "shard-0", check=True)
        cluster.wait_until_healthy()
        cluster.submit_change("widen", "ALTER TABLE events ALTER amount TYPE bigint", "--postpone")
        cluster.wait_until_ready("widen")
        cluster.run_command("cluster", "pause", "--cluster", old_directory, "shard-0", check=True)
        # A transaction of the frozen agent would delay its successor.
        execute_statements(
            cluster,
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'agent' AND xact_start IS NOT NULL",
            url=server_url,
        )
        old_pids = read_agent_pids()
        if not old_pids:
            raise RuntimeError("the old agent has no session")
        arguments = ("127.0.0.1", "127.0.0.1", "--nodes", "shard-0", "--base-port", BASE_PORT + 100)
        cluster.run_command("cluster", "replace-host", *arguments, check=True)
        cluster.start_nodes(["shard-0"])
        cluster.wait_until_healthy()
        cluster.run_command("cluster", "resume", "--cluster", old_directory, "shard-0", check=True)
        try:
            wait_until(lambda: not old_pids & read_agent_pids(), 60, "the old agent to detach")
        except TimeoutError:
            return True, f"the old agent still has {len(old_pids & read_agent_pids())} sessions after 60 s"
        cluster.run_command("cutover", "widen", check=True)
        expected = [(20_000, "bigint")]
        query = "SELECT count(*), min(pg_typeof(amount)::text) FROM events"
        wait_until(lambda: execute_statements(cluster, query, url=server_url) == expected, 90, "the swap")
        return False, "the old agent has detached, and its successor has completed the change"


report_verdict(run_trial)
