#!/usr/bin/python3
"""In the one change of `adopt --converge-to`, now() has another value for each group of servers.

--control: both servers need the same statements.
"""

from trial_support import IS_CONTROL, AdoptedServers, execute_statements, report_verdict


def run_trial():
    with AdoptedServers(shards=3) as cluster:
        for shard_id in range(3):
            cluster.create_table_on_server(shard_id, "events", shard_id)
        cluster.execute_on_server(0, "ALTER TABLE events ADD note text, ADD created timestamptz DEFAULT now()")
        if not IS_CONTROL:
            cluster.execute_on_server(1, "ALTER TABLE events ADD note text")
        cluster.start_lockstep()
        cluster.run_command("adopt", "--converge-to", 0, cluster.shard_file, "events", check=True)
        values = execute_statements(cluster, "SELECT DISTINCT created::text FROM events WHERE day IN (1, 2)")
        return len(values) != 1, f"the change stored {values}"


report_verdict(run_trial)
