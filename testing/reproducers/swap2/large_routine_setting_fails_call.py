"""A function that keeps over 4,096 characters in a local setting, for its own use, now fails with 54000.

--control stores 100 characters.
"""

from trial_support import IS_CONTROL, Cluster, execute_statement, report_verdict, run_main


def run_trial():
    length = 100 if IS_CONTROL else 5000
    with Cluster(shards=1) as cluster, cluster.open_connection() as connection:
        connection.execute(
            "CREATE FUNCTION measure_claims(claims text) RETURNS int LANGUAGE plpgsql AS $$BEGIN"
            " PERFORM set_config('app.claims', claims, true); RETURN length(current_setting('app.claims')); END$$"
        )
        result = execute_statement(connection, f"SELECT measure_claims(repeat('x', {length}))")
        return report_verdict(result != [(length,)], str(result))


run_main(run_trial)
