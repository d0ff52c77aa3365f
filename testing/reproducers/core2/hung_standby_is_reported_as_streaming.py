#!/usr/bin/python3
"""A standby whose WAL receiver hangs, as on a hung disk, is reported as STREAMING without limit and is not restarted.

The WAL receiver of shard 0 on shard-1 is paused. After wal_sender_timeout (30 s) the primary has disconnected it.

Expected (docs/replication.md): `cluster status` lists the replica and `cluster wait` fails, or it rejoins.
Actual: both report a healthy cluster, although shard 0 has only one standby.
With --control the receiver is not paused.
"""

import signal
import time

from trial_support import (
    IS_CONTROL,
    Cluster,
    list_server_processes,
    log_message,
    report_verdict,
    run_main,
    send_signals,
)

OBSERVATION_SECONDS = 33


def run_trial():
    with Cluster(shards=1, replicas=3) as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE notes (id int)")
        receiver_pids = list_server_processes(cluster, "shard-1", 0, "walreceiver")
        if len(receiver_pids) != 1:
            raise RuntimeError(f"expected one WAL receiver, found {receiver_pids}")
        send_signals([] if IS_CONTROL else receiver_pids)
        try:
            for note_id in range(OBSERVATION_SECONDS):
                connection.execute(f"INSERT INTO notes VALUES ({note_id})")
                time.sleep(1)
            with cluster.open_connection(cluster.get_primary_url(0)) as primary:
                sender_count = primary.execute("SELECT count(*) FROM pg_stat_replication").fetchone()[0]
            states = {
                replica["node"]: replica["status"]["state"] for replica in cluster.get_status()["shards"][0]["replicas"]
            }
            exit_code = cluster.run_command("cluster", "wait", "--timeout", "5s").returncode
            log_message(states)
        finally:
            send_signals(receiver_pids, signal.SIGCONT)
        return report_verdict(
            (states["shard-1"] == "STREAMING" or exit_code == 0) != IS_CONTROL,
            f"the primary has {sender_count} standbys, shard-1 is {states['shard-1']},"
            f" and cluster wait exited with {exit_code}",
        )


run_main(run_trial)
