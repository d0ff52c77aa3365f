"""A call of any function in a transaction locks the tables of every function with an SQL-standard body.

--control defines the unrelated function with a string body.
"""

import time

from trial_support import IS_CONTROL, Cluster, execute_statement, log_message, report_verdict, run_main


def run_trial():
    with Cluster(shards=2) as cluster, cluster.open_connection() as caller, cluster.open_connection() as loader:
        query = "SELECT count(*) FROM rates"
        body = f"AS '{query}'" if IS_CONTROL else f"RETURN ({query})"
        loader.execute("CREATE TABLE rates (id int)")
        loader.execute(f"CREATE FUNCTION count_rates() RETURNS bigint LANGUAGE sql {body}")
        loader.execute("CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + 1; END'")
        for connection in (caller, loader):
            connection.execute("SET lock_timeout = '3s'")
        results = []

        def record_result(connection, statement):
            start_time = time.monotonic()
            results.append(execute_statement(connection, statement))
            log_message(f"{statement} -> {results[-1]} after {time.monotonic() - start_time:.1f} s")

        loader.execute("BEGIN; TRUNCATE rates")
        record_result(caller, "SELECT add_one(1)")
        caller.execute("BEGIN")
        record_result(caller, "SELECT add_one(1)")
        caller.execute("ROLLBACK")
        loader.execute("COMMIT")
        caller.execute("BEGIN; SELECT add_one(1)")
        record_result(loader, "TRUNCATE rates")
        caller.execute("ROLLBACK")
        return report_verdict(results != [[(2,)], [(2,)], "TRUNCATE TABLE"], str(results))


run_main(run_trial)
