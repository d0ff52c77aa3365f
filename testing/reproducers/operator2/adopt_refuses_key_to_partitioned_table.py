#!/usr/bin/python3
"""`adopt` reports drift for a table whose foreign key references a partitioned table.

Expected: no problem. --control references an unpartitioned table.
"""

from trial_support import IS_CONTROL, AdoptedServers, report_verdict

PARTITIONING = " PARTITION BY RANGE (id); CREATE TABLE clients_0 PARTITION OF clients FOR VALUES FROM (0) TO (1000)"


def run_trial():
    with AdoptedServers(shards=1) as cluster:
        cluster.create_table_on_server(0, "events", 0)
        cluster.execute_on_server(
            0,
            f"CREATE TABLE clients (id int PRIMARY KEY){'' if IS_CONTROL else PARTITIONING};"
            " ALTER TABLE events ADD client_id int REFERENCES clients",
        )
        shard_file = cluster.write_shard_file("shards.txt", [(0, "postgres")])
        result = cluster.run_command("adopt", "--dry-run", shard_file, "events")
        if result.returncode and "drift" not in result.stdout:
            raise RuntimeError(result.stdout + result.stderr)
        return result.returncode != 0, f"adopt --dry-run exits with {result.returncode}: {result.stdout}"


report_verdict(run_trial)
