#!/usr/bin/python3
"""routines2-5: after PostgreSQL's default privileges on functions are restored, reader writes through every new function.

--control omits ALTER DEFAULT PRIVILEGES.
"""

from trial_support import IS_CONTROL, Cluster, exit_with_verdict


def run_trial():
    with Cluster() as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TABLE users (id int); INSERT INTO users VALUES (1)")
        connection.execute("CREATE TABLE secrets (value int); INSERT INTO secrets VALUES (42)")
        connection.execute("REVOKE ALL ON secrets FROM application, reader")
        if not IS_CONTROL:
            connection.execute("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
            connection.execute("ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO PUBLIC")
        connection.execute("CREATE FUNCTION get_secret() RETURNS int LANGUAGE sql AS 'SELECT value FROM secrets'")
        connection.execute("CREATE FUNCTION delete_users() RETURNS void LANGUAGE sql AS 'DELETE FROM users'")
        problems = []
        if cluster.log_statement("SELECT get_secret()", cluster.get_login_url("application")) == [(42,)]:
            problems.append("application read a revoked table")
        cluster.log_statement("SELECT delete_users()", cluster.get_login_url("reader"))
        if connection.execute("SELECT count(*) FROM users").fetchone() != (1,):
            problems.append("reader deleted rows")
    return "; ".join(problems) or None


exit_with_verdict(run_trial)
