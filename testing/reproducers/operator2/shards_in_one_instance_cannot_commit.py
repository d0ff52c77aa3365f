#!/usr/bin/python3
"""Two adopted shards that are databases of one PostgreSQL instance prepare under one name, so the write gets 42710.

--control: the databases are in separate instances.
"""

from trial_support import IS_CONTROL, AdoptedServers, report_verdict


def run_trial():
    with AdoptedServers(shards=3 if IS_CONTROL else 1) as cluster:
        databases = [(shard_id if IS_CONTROL else 0, f"freight_{shard_id}") for shard_id in range(3)]
        for day, (index, database) in enumerate(databases):
            cluster.create_database(index, database)
            cluster.create_table_on_server(index, "events", day, database)
        cluster.start_lockstep(databases)
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        result = cluster.log_statement("UPDATE events SET amount = 2")
        return result != "UPDATE 300", f"adopt exits with 0, and an UPDATE on three shards gives: {result}"


report_verdict(run_trial)
