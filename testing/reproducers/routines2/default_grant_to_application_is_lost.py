#!/usr/bin/python3
"""routines2-6: a REVOKE from PUBLIC removes what ALTER DEFAULT PRIVILEGES has granted to application by name.

--control omits the REVOKE statements.
"""

from trial_support import IS_CONTROL, Cluster, exit_with_verdict

REVOKES = {
    "first_function": "REVOKE ALL ON FUNCTION first_function() FROM PUBLIC",
    "second_function": "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
}


def run_trial():
    with Cluster() as cluster, cluster.open_connection() as connection:
        connection.execute("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO application")
        connection.execute("CREATE FUNCTION first_function() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        for statement in () if IS_CONTROL else REVOKES.values():
            connection.execute(statement)
        connection.execute("CREATE FUNCTION second_function() RETURNS int LANGUAGE sql AS 'SELECT 1'")
        url = cluster.get_login_url("application")
        refused_names = [name for name in REVOKES if cluster.log_statement(f"SELECT {name}()", url) != [(1,)]]
    return f"application cannot call {refused_names} despite its default privilege" if refused_names else None


exit_with_verdict(run_trial)
