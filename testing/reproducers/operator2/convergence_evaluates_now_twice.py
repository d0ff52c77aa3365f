#!/usr/bin/python3
"""In the one change of `adopt --converge-to`, now() has another value for each group of servers.

--control: both servers need the same statements.
"""

from trial_support import IS_CONTROL, AdoptedServers, execute_statements, report_verdict

ADD_CREATED = "ALTER TABLE events ADD created timestamptz DEFAULT now()"


def run_trial():
    with AdoptedServers(shards=3) as cluster:
        for shard_id in range(3):
            cluster.create_table_on_server(shard_id, "events", shard_id)
        cluster.execute_on_server(0, ADD_CREATED + ", ADD updated timestamptz DEFAULT CURRENT_TIMESTAMP")
        if not IS_CONTROL:
            cluster.execute_on_server(1, ADD_CREATED)
        cluster.start_lockstep()
        cluster.run_command("adopt", "--converge-to", 0, cluster.shard_file, "events", check=True)
        values = execute_statements(
            cluster,
            "SELECT DISTINCT updated::text, (CASE day WHEN 2 THEN created ELSE updated END)::text FROM events"
            " WHERE day IN (1, 2)",
        )
        return len(values) != 1 or len(set(values[0])) != 1, f"the change stored {values}"


report_verdict(run_trial)
