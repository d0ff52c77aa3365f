"""The record of a waiting DROP deletes another relation that a direct client has given the same name.

A DROP TABLE events_0 through the gateway is recorded, but its shard is stalled. After the DROP's 40003, a direct
client replaces events_0 by a new partition with 1,000 rows (the usual reload),
while the agent is down. A DROP that follows a replacement must still drop the new relation.

Expected: the record drops only the relation that it was written for, so the 1,000 rows remain.
Actual: the agent drops the new partition.
With --control the new partition has another name.
"""

import time

from trial_support import IS_CONTROL, AdoptedCluster, report_verdict, run_main


def run_trial():
    with AdoptedCluster(shards=1) as cluster:
        server_url = cluster.get_primary_url(0)
        direct = cluster.open_connection(server_url)
        direct.execute(
            "SET ROLE table_owner; CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);"
            "CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1);"
            "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)"
        )
        cluster.adopt_table("events")
        with cluster.stall_drops():
            result = cluster.log_statement("DROP TABLE events_0")
            if not result.startswith("ERROR 40003"):
                raise RuntimeError(f"the DROP got {result}")
            agents = [node["name"] for node in cluster.read_json("cluster.json")["nodes"] if node["shardIds"]]
            cluster.kill_nodes(agents)
        direct.execute(
            f"BEGIN; DROP TABLE events_0; CREATE TABLE {'events_new' if IS_CONTROL else 'events_0'} PARTITION OF events"
            " FOR VALUES FROM (0) TO (1); INSERT INTO events SELECT 0, generate_series(1, 1000); COMMIT"
        )
        cluster.start_nodes(agents)
        time.sleep(10)
        counts = [cluster.log_statement("SELECT count(*) FROM events", url) for url in (server_url, None)]
        connection = cluster.open_connection()
        direct.execute("DROP TABLE events_1; CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)")
        connection.execute("DROP TABLE events_1")
        if direct.execute("SELECT to_regclass('events_1')").fetchone()[0]:
            raise RuntimeError("a DROP after a replacement has left events_1")
        return report_verdict(counts != [[(1000,)]] * 2, f"expected 1000 rows; server and gateway have {counts}")


run_main(run_trial)
