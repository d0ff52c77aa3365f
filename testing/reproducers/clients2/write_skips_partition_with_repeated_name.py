#!/usr/bin/python3
"""clients2-7: on adopted servers, UPDATE and DELETE skip the rows of a partition that has another one's name.

docs/adoption.md says that the keys of such a partition are read on all servers. --control gives it a new name.
"""

import time

from trial_support import IS_CONTROL, AdoptedCluster, exit_with_verdict


def create_partition(cluster, shard_id, name, day):
    with cluster.open_connection(cluster.get_primary_url(shard_id)) as connection:
        connection.execute(
            "SET ROLE table_owner;"
            "CREATE TABLE IF NOT EXISTS events (day int, id int, amount int, PRIMARY KEY (day, id))"
            " PARTITION BY RANGE (day);"
            f"CREATE TABLE {name} PARTITION OF events FOR VALUES FROM ({day}) TO ({day + 1});"
            f"INSERT INTO events SELECT {day}, id, 0 FROM generate_series(1, 10) id"
        )


def run_trial():
    with AdoptedCluster(shards=2) as cluster:
        create_partition(cluster, 0, "events_current", 0)
        create_partition(cluster, 1, "events_old", 1)
        cluster.adopt_table("events")
        create_partition(cluster, 1, "events_next" if IS_CONTROL else "events_current", 2)
        time.sleep(3)
        row_count = cluster.log_statement("SELECT count(*) FROM events")
        results = [cluster.log_statement(sql) for sql in ("UPDATE events SET amount = 1", "DELETE FROM events")]
        remaining_count = cluster.log_statement("SELECT count(*) FROM events")
    if all(str(result).startswith("ERROR 0A000") for result in results):
        return None
    assert row_count == [(30,)]
    if results != ["UPDATE 30", "DELETE 30"] or remaining_count != [(0,)]:
        return f"of 30 rows: {results}, and {remaining_count[0][0]} rows remain"
    return None


exit_with_verdict(run_trial)
