#!/usr/bin/python3
"""gateway3-1: a scan waits for a pending DROP that waits, through another client, for the scan's own transaction.

The holder updates a row of day 2. The waiter updates a row of day 1, so DROP TABLE events_1 waits for it, and then
waits for the holder's row. The holder scans the table, including day 4 on the shard of day 1.
Expected (SQ1, SQ5): the scan completes, as in PostgreSQL, or one transaction gets 40P01 in about 2 s.
Actual: all three wait for 30 s; the scan gets 40001 and the DROP 40003.
With --control the holder also reads day 1 before the DROP.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message, wait_until

UPDATE_DAY = "UPDATE events SET amount = 1 WHERE day = {}"
TIMEOUT_SECONDS = 10


def execute_statement(connection, statement):
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def run_trial():
    with ThreadPoolExecutor(3) as executor, Cluster() as cluster:
        operator, holder, waiter, monitor = (cluster.open_connection() for _ in range(4))
        create_table(operator, "events", "id int, amount int", partition_count=6)
        operator.execute("INSERT INTO events SELECT day, 1, 0 FROM generate_series(0, 5) day")
        holder.execute(f"BEGIN; {UPDATE_DAY.format(2)}")
        if IS_CONTROL:
            holder.execute("SELECT FROM events WHERE day = 1")
        waiter.execute(f"BEGIN; {UPDATE_DAY.format(1)}")
        drop = executor.submit(execute_statement, operator, "DROP TABLE events_1")
        query = "SELECT FROM lockstep.partitions WHERE partition_name = 'events_1'"
        wait_until(lambda: not monitor.execute(query).fetchall(), 20, "the record of the DROP")
        update = executor.submit(execute_statement, waiter, f"{UPDATE_DAY.format(2)}; ROLLBACK")
        time.sleep(0.5)
        scan = executor.submit(execute_statement, holder, "SELECT count(*) FROM events; ROLLBACK")
        wait([scan], TIMEOUT_SECONDS)
        if not scan.done():
            return f"the scan, the UPDATE and the DROP still wait for each other after {TIMEOUT_SECONDS} s"
        log_message("scan:", scan.result())
        holder.execute("ROLLBACK")
        log_message("update:", update.result())
        waiter.execute("ROLLBACK")
        log_message("drop:", drop.result())
    return None


exit_with_verdict(run_trial)
