#!/usr/bin/python3
"""clients2-6: a transaction that prepares a statement deadlocks with DDL that merely waits for it.

--control executes the statement without preparing it first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from trial_support import IS_CONTROL, Cluster, exit_with_verdict, log_message

QUERY = "SELECT id FROM users WHERE id = 1"


def find_sqlstate(action):
    try:
        action()
    except psycopg.errors.DeadlockDetected as error:
        return error.sqlstate
    return None


def prepare_query(connection):
    result = connection.pgconn.prepare(b"find_user", QUERY.encode())
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result)


def run_trial():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        application, migration = cluster.open_connection(), cluster.open_connection()
        migration.execute("CREATE TABLE users (id int PRIMARY KEY)")
        application.execute("BEGIN")
        application.execute("SELECT count(*) FROM users")
        alter = executor.submit(find_sqlstate, lambda: migration.execute("ALTER TABLE users ADD email text"))
        time.sleep(1)
        sqlstates = [find_sqlstate(lambda: application.execute(QUERY) if IS_CONTROL else prepare_query(application))]
        application.execute("COMMIT")
        sqlstates.append(alter.result(30))
        log_message("SQLSTATEs of the application and the migration:", sqlstates)
    return "40P01 without a cycle between the two transactions" if any(sqlstates) else None


exit_with_verdict(run_trial)
