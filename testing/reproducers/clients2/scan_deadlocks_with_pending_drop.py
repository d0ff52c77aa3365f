#!/usr/bin/python3
"""gateway3-1: a scan waits for a pending DROP that waits, through another client, for the scan's own transaction.

The holder updates a row of day 2. The waiter updates a row of day 1, so DROP TABLE events_1 waits for it, and then
waits for the holder's row. The holder scans the table, including day 4 on the shard of day 1.
Expected: the scan completes, as in PostgreSQL, or one transaction gets 40P01 in about 2 s.
Actual: all three wait for 30 s; the scan gets 40001 and the DROP 40003.
With --control the holder also reads day 1 before the DROP.

clients4-10: a transaction that used a table before a partition's DROP sees that partition's rows, or gets 40001.
gateway5-1: that also holds after a partition with the same name has been created.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message, start_waiting_drop

UPDATE_DAY = "UPDATE events SET amount = 1 WHERE day = {}"
TIMEOUT_SECONDS = 10
COUNT = "SELECT count(*) FROM {table}"
# By table: the partition count, the isolation level, the first statement, and (query, accepted results) after the DROP.
OPEN_TRANSACTION_CASES = {
    "scanned": (3, "REPEATABLE READ", COUNT, [(COUNT + " WHERE day < 2", [20]), (COUNT, [30])]),
    "shared_shard": (6, "REPEATABLE READ", COUNT, [(COUNT, [30]), (COUNT + " WHERE day = 2", [10])]),
    "written": (
        6,
        "READ COMMITTED",
        "INSERT INTO {table} VALUES (2, 99)",
        [(COUNT, [31]), (COUNT + " WHERE day = 2", [11])],
    ),
    "other_shard": (6, "REPEATABLE READ", COUNT + " WHERE day = 0", [(COUNT, [30, "40001"])]),
    "read_committed": (3, "READ COMMITTED", COUNT + " WHERE day = 0", [(COUNT, [20, 30])]),
}


def execute_statement(connection, statement):
    try:
        return connection.execute(statement).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def count_rows(connection, query):
    try:
        return connection.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def check_open_transactions(executor, operator, client):
    failures = []
    for table, (partition_count, level, first_statement, queries) in OPEN_TRANSACTION_CASES.items():
        create_table(operator, table, "id int", partition_count)
        operator.execute(f"INSERT INTO {table} SELECT id % 3, id FROM generate_series(1, 30) id")
        client.execute(f"BEGIN ISOLATION LEVEL {level}; {first_statement.format(table=table)}")
        if first_statement.endswith("day = 0"):
            # The transaction has no lock on the partition's shard.
            drop = executor.submit(operator.execute, f"DROP TABLE {table}_2")
            drop.result()
        else:
            drop = start_waiting_drop(executor, operator, f"DROP TABLE {table}_2")
        for query, expected in queries:
            if (result := count_rows(client, query.format(table=table))) not in expected:
                failures.append(f"{query.format(table=table)} gave {result}, expected one of {expected}")
        client.execute("ROLLBACK")
        drop.result()
        # A repetition of the transaction follows the DROP.
        client.execute(f"BEGIN ISOLATION LEVEL {level}; {COUNT.format(table=table)} WHERE day = 0")
        if (result := count_rows(client, COUNT.format(table=table))) != 20:
            failures.append(f"{table} has {result} rows after the DROP, expected 20")
        client.execute("ROLLBACK")
    return failures


def check_recreated_partition(operator, client):
    failures = []
    create_table(operator, "recreated", "id int")
    for level, query, expected in [
        ("REPEATABLE READ", "SELECT count(*) FROM recreated_2", [2, "40001"]),
        ("REPEATABLE READ", "SELECT count(*) FROM recreated", [2, "40001"]),
        ("READ COMMITTED", "SELECT count(*) FROM recreated_2", [1]),
    ]:
        operator.execute("INSERT INTO recreated VALUES (2, 1)")
        client.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM recreated WHERE day = 0")
        operator.execute("DROP TABLE recreated_2")
        operator.execute("CREATE TABLE recreated_2 PARTITION OF recreated FOR VALUES FROM (2) TO (3)")
        client.execute("INSERT INTO recreated VALUES (2, 2)")  # This locks the new partition.
        if (result := count_rows(client, query)) not in expected:
            failures.append(f"{query} gave {result} in {level}, expected one of {expected}")
        client.execute("ROLLBACK")
    return failures


def run_trial():
    with ThreadPoolExecutor(3) as executor, Cluster() as cluster:
        operator, holder, waiter = (cluster.open_connection() for _ in range(3))
        create_table(operator, "events", "id int, amount int", partition_count=6)
        operator.execute("INSERT INTO events SELECT day, 1, 0 FROM generate_series(0, 5) day")
        holder.execute(f"BEGIN; {UPDATE_DAY.format(2)}")
        if IS_CONTROL:
            holder.execute("SELECT FROM events WHERE day = 1")
        waiter.execute(f"BEGIN; {UPDATE_DAY.format(1)}")
        drop = start_waiting_drop(executor, operator, "DROP TABLE events_1")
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
        failures = check_open_transactions(executor, operator, holder)
        return "; ".join(failures + check_recreated_partition(operator, holder))


exit_with_verdict(run_trial)
