#!/usr/bin/python3
"""drop-vote: a DROP that waits for a reader has no effect, and a recorded one completes, whichever node dies.

The gateway of the DROP, and then the primary of the partition's shard, are killed while the DROP waits for a reader,
and again after its record while the shard is stalled.
Expected: while the DROP waits, the partition is readable. If its gateway dies then, the partition remains.
In every other case it disappears from its shard, and the other partitions keep their rows.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

from trial_support import Cluster, exit_with_verdict, start_waiting_drop, wait_until

PARTITION_ROW_COUNT = 100


def run_case(cluster, executor, reader_url, day, kills_gateway, is_recorded):
    """Returns the description of a wrong outcome, or None."""
    name = f"events_{day}"
    monitor = cluster.open_connection(reader_url)
    old_count = monitor.execute("SELECT count(*) FROM events").fetchone()[0]
    node = "gateway-0" if kills_gateway else cluster.get_status()["shards"][0]["primary"]
    if is_recorded:
        with cluster.stall_drops():
            drop = executor.submit(cluster.log_statement, f"DROP TABLE {name}")
            listed = f"SELECT FROM lockstep.partitions WHERE partition_name = '{name}'"
            wait_until(lambda: not monitor.execute(listed).fetchall(), 30, "the record of the DROP", 0.05)
            cluster.kill_nodes([node])
    else:
        reader = cluster.open_connection(reader_url)
        reader.execute("BEGIN; SELECT FROM events")
        drop = start_waiting_drop(executor, cluster.open_connection(), f"DROP TABLE {name}")
        if (result := cluster.log_statement("SELECT count(*) FROM events", reader_url)) != [(old_count,)]:
            return f"while the DROP of {name} waits, a count gives {result} instead of {old_count}"
        cluster.kill_nodes([node])
        reader.close()
    outcome = drop.result()
    if not kills_gateway and not outcome.startswith(("DROP TABLE", "ERROR 40003") if is_recorded else "DROP TABLE"):
        return f"the DROP of {name} ended with {outcome}"
    cluster.start_nodes([node])
    # The switchover back to the preferred node would interrupt the direct query below, or the next case's reader.
    wait_until(lambda: cluster.get_status()["shards"][0]["primary"] == "shard-0", 180, "shard-0 as the primary")
    cluster.wait_until_healthy()
    is_dropped = is_recorded or not kills_gateway
    expected_count = old_count - PARTITION_ROW_COUNT * is_dropped
    if (result := cluster.log_statement("SELECT count(*) FROM events", reader_url)) != [(expected_count,)]:
        return f"after the DROP of {name}, a count gives {result} instead of {expected_count}"
    relations = cluster.log_statement(f"SELECT 1 FROM pg_class WHERE relname = '{name}'", cluster.get_primary_url(0))
    if relations != ([] if is_dropped else [(1,)]):
        return f"after the DROP of {name}, the shard's query of pg_class gives {relations}"


def run_trial():
    cluster = Cluster(shards=1, replicas=3)
    cluster.options = (*cluster.options[:-1], 2)  # --gateways 2
    with ThreadPoolExecutor(1) as executor, cluster:
        cluster.create_table("events", partition_count=5, row_count=5 * PARTITION_ROW_COUNT)
        reader_url = cluster.get_status()["gateways"][1]
        for day, (kills_gateway, is_recorded) in enumerate(itertools.product([True, False], repeat=2)):
            if description := run_case(cluster, executor, reader_url, day, kills_gateway, is_recorded):
                return description
        cluster.run_command("verify", check=True)


exit_with_verdict(run_trial)
