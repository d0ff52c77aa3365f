"""A COMMIT that waits for a row lock in a deferred foreign key check stops the reads of a sharded table.

The holder locks an account FOR UPDATE. The writer inserts a note that references the account (the key is
DEFERRABLE INITIALLY DEFERRED, as Django declares all) and an event on shard 1, and commits. Its check waits
for the holder. Then the holder and an unrelated client read another row of events on shard 1.

Expected: both reads return at once, and both transactions commit, as in PostgreSQL.
Actual: the reads wait for the writer, which waits for the holder. No deadlock is detected; both get 40001 after 30 s.
With --control the foreign key is not deferred, so the writer waits in its INSERT.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from trial_support import (
    IS_CONTROL,
    Cluster,
    execute_statement,
    get_days_by_shard,
    log_message,
    report_verdict,
    run_main,
)


def time_statement(connection, statement):
    start_time = time.monotonic()
    return execute_statement(connection, statement), round(time.monotonic() - start_time, 1)


def run_trial():
    with Cluster(shards=2) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_table("events", partition_count=2, row_count=2)
        holder, writer, reader = (cluster.open_connection() for _ in range(3))
        day = get_days_by_shard(reader, "events")[1]
        reader.execute(
            "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
            "CREATE TABLE notes (account_id int REFERENCES accounts"
            f" {'' if IS_CONTROL else 'DEFERRABLE INITIALLY DEFERRED'})"
        )
        holder.execute("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE")
        writer.execute(f"BEGIN; INSERT INTO events VALUES ({day}, 100, 1, 'new')")
        commit = executor.submit(time_statement, writer, "INSERT INTO notes VALUES (1); COMMIT")
        time.sleep(1)
        query = f"SELECT amount FROM events WHERE day = {day} AND id = {day}"
        unrelated_read = executor.submit(time_statement, reader, query)
        results = {"holder's read": time_statement(holder, query), "unrelated read": unrelated_read.result()}
        results["holder's commit"] = time_statement(holder, "COMMIT")
        results["writer's commit"] = commit.result()
        for name, (result, seconds) in results.items():
            log_message(f"{name}: {result} after {seconds} s")
        has_bug = any("ERROR" in str(result) or seconds > 15 for result, seconds in results.values())
        return report_verdict(has_bug, f"the unrelated read got {results['unrelated read']}")


run_main(run_trial)
