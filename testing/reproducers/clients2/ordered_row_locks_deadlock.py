#!/usr/bin/python3
"""clients2-3: transactions that lock their rows with ORDER BY ... FOR UPDATE deadlock with each other.

All lock in one order, so one PostgreSQL has no deadlock. --control puts both rows on one shard.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

DAYS = "1" if IS_CONTROL else "1, 2"


def run_transfers(cluster, deadline):
    outcomes = []
    with cluster.open_connection() as connection:
        while time.monotonic() < deadline:
            try:
                with connection.transaction():
                    source, target = connection.execute(
                        f"SELECT day, id FROM accounts WHERE day IN ({DAYS}) ORDER BY id FOR UPDATE"
                    ).fetchall()
                    connection.execute("UPDATE accounts SET balance = balance - 1 WHERE day = %s AND id = %s", source)
                    connection.execute("UPDATE accounts SET balance = balance + 1 WHERE day = %s AND id = %s", target)
                outcomes.append("committed")
            except psycopg.errors.DeadlockDetected:
                outcomes.append("40P01")
    return outcomes


def run_trial():
    with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
        connection = cluster.open_connection()
        create_table(connection, "accounts", "id int, balance int")
        connection.execute(f"INSERT INTO accounts VALUES (1, 1, 0), ({1 if IS_CONTROL else 2}, 2, 0)")
        deadline = time.monotonic() + 15
        futures = [executor.submit(run_transfers, cluster, deadline) for _ in range(4)]
        outcomes = collections.Counter(outcome for future in futures for outcome in future.result())
        log_message(dict(outcomes))
        assert outcomes["committed"]
        if outcomes["40P01"]:
            return f"{outcomes['40P01']} deadlocks and {outcomes['committed']} commits in 15 s"
    return None


exit_with_verdict(run_trial)
