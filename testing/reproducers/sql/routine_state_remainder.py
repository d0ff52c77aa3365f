"""The settings and advisory locks of triggers, and of routines in statements on a sharded table, hold on one shard.

Expected (WP7, SQ1): PostgreSQL's result, or 0A000.
Actual: the other shards do not see the setting, and two transactions hold one lock.
"""

from comparison import compare_cases, create_table, execute_all, forbid_refusal, open_connection

COUNT_JOBS = "SELECT count(*) FROM jobs WHERE id::text = current_setting('app.job', true)"


def create_trigger(table, statement):
    return (
        f"CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {statement}; RETURN NEW; END$$",
        f"CREATE TRIGGER on_{table} BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION on_{table}()",
    )


def create_schema(connection):
    for name in ("jobs", "runs", "claims"):
        create_table(connection, name, "id int")
    execute_all(
        connection,
        "INSERT INTO jobs VALUES (0, 1), (1, 1), (2, 1)",
        "CREATE TABLE logins (id int)",
        "CREATE TABLE leases (id int)",
        "CREATE FUNCTION set_value(name text) RETURNS text RETURN set_config(name, '1', true)",
        "CREATE FUNCTION set_job(id int) RETURNS text RETURN set_config('app.job', id::text, true)",
        "CREATE FUNCTION try_lock(id int) RETURNS boolean RETURN pg_try_advisory_xact_lock(id)",
        "CREATE FUNCTION try_job(id int) RETURNS boolean LANGUAGE sql AS 'SELECT try_lock(id)'",
        "CREATE FUNCTION double_id(id int) RETURNS int LANGUAGE sql AS 'SELECT 2 * id -- set local variables'",
        "CREATE PROCEDURE keep_lock() LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_lock(7); COMMIT; END$$",
        "CREATE PROCEDURE use_lock() LANGUAGE plpgsql"
        " AS $$BEGIN PERFORM pg_advisory_lock(8); COMMIT; PERFORM pg_advisory_unlock(8); END$$",
        *create_trigger("logins", "PERFORM set_job(NEW.id)"),
        *create_trigger("leases", "PERFORM pg_advisory_lock(NEW.id)"),
        *create_trigger("runs", "SET LOCAL app.job = '1'"),
        *create_trigger("claims", "PERFORM pg_advisory_xact_lock(NEW.id)"),
    )


def is_lock_free(url, key):
    with open_connection(url) as other:
        return execute_all(other, f"SELECT pg_try_advisory_xact_lock({key})")


def copy_row(connection, table, row):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write_row(row)


def count_after(connection, statement, setting="app.job"):
    query = COUNT_JOBS.replace("app.job", setting)
    return execute_all(connection, "BEGIN", statement, query), execute_all(connection, "ROLLBACK", query)


def read_computed_setting(connection, _):
    return count_after(connection, "SELECT set_value('app.task')", "app.task")


def read_setting_of_dynamic_sql(connection, _):
    return count_after(connection, "DO $$BEGIN EXECUTE format('SET LOCAL app.%I = 1', 'task'); END$$", "app.task")


@forbid_refusal
def read_computed_setting_on_its_shard(connection, _):
    values = execute_all(connection, "BEGIN", "SELECT set_value('app.job')", "SELECT current_setting('app.job')")
    return values, execute_all(connection, "COMMIT", COUNT_JOBS)


@forbid_refusal
def read_setting_of_one_shard(connection, _):
    return count_after(connection, "SELECT set_job(id) FROM jobs WHERE day = 1")


def read_setting_of_several_shards(connection, _):
    return count_after(connection, "SELECT set_job(id) FROM jobs WHERE day > 0")


@forbid_refusal
def read_settings_of_triggers(connection, _):
    return [count_after(connection, f"INSERT INTO {target}") for target in ("logins VALUES (1)", "runs VALUES (1, 1)")]


@forbid_refusal
def read_setting_of_copy(connection, _):
    execute_all(connection, "BEGIN")
    copy_row(connection, "logins", [1])
    return execute_all(connection, COUNT_JOBS)


def lock_through_two_rows(connection, url):
    query = "SELECT try_job(id) FROM jobs WHERE day = {}"
    with open_connection(url) as other:
        return [execute_all(connection, "BEGIN", query.format(1)), execute_all(other, "BEGIN", query.format(2))]


def lock_in_sharded_trigger(connection, url):
    execute_all(connection, "BEGIN", "INSERT INTO claims VALUES (1, 3), (2, 4)")
    return is_lock_free(url, 3), is_lock_free(url, 4)


def lock_in_sharded_copy(connection, url):
    execute_all(connection, "BEGIN")
    copy_row(connection, "claims", [1, 9])
    return is_lock_free(url, 9)


@forbid_refusal
def lock_in_autocommit_statements(connection, url):
    execute_all(connection, "INSERT INTO leases VALUES (5)", "DO $$BEGIN PERFORM pg_advisory_lock(6); END$$")
    return is_lock_free(url, 5), is_lock_free(url, 6)


def lock_in_committing_procedure(connection, url):
    execute_all(connection, "CALL keep_lock()")
    return is_lock_free(url, 7)


@forbid_refusal
def run_other_routines(connection, _):
    return execute_all(connection, "CALL use_lock()", "SELECT sum(double_id(id)) FROM jobs")


compare_cases(
    create_schema,
    [
        read_computed_setting,
        read_setting_of_dynamic_sql,
        read_computed_setting_on_its_shard,
        read_setting_of_one_shard,
        read_setting_of_several_shards,
        read_settings_of_triggers,
        read_setting_of_copy,
        lock_through_two_rows,
        lock_in_sharded_trigger,
        lock_in_sharded_copy,
        lock_in_autocommit_statements,
        lock_in_committing_procedure,
        run_other_routines,
    ],
)
