"""A routine's setting with a computed name, and its advisory lock in a query on a sharded table, hold on one shard.

Expected (WP7, SQ1): PostgreSQL's result, or 0A000.
Actual: the other shards do not see the setting, and two transactions hold one lock.
"""

from comparison import compare_cases, create_table, execute_all, open_connection


def create_schema(connection):
    create_table(connection, "jobs", "id int")
    execute_all(
        connection,
        "INSERT INTO jobs VALUES (0, 1), (1, 1), (2, 1)",
        "CREATE FUNCTION set_value(name text) RETURNS text RETURN set_config(name, '1', true)",
        "CREATE FUNCTION try_lock(id int) RETURNS boolean RETURN pg_try_advisory_xact_lock(id)",
    )


def read_computed_setting(connection, _):
    return execute_all(
        connection,
        "BEGIN",
        "SELECT set_value('app.job')",
        "SELECT count(*) FROM jobs WHERE id::text = current_setting('app.job', true)",
    )


def lock_through_two_rows(connection, url):
    query = "SELECT try_lock(id) FROM jobs WHERE day = {}"
    with open_connection(url) as other:
        return [execute_all(connection, "BEGIN", query.format(1)), execute_all(other, "BEGIN", query.format(2))]


compare_cases(create_schema, [read_computed_setting, lock_through_two_rows])
