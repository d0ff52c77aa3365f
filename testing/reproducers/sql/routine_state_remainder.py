"""The settings and advisory locks of routines in statements on a sharded table hold on one shard.

Expected (WP7, SQ1): PostgreSQL's result, or 0A000. A trigger that takes no lock outside shard 0, a string or a comment
causes no refusal (gateway4-1), and a plain write does not scan the routines (gateway4-2).
Actual: the other shards do not see the setting, and two transactions hold one lock.

--indirect runs the cases in which a trigger or dynamic SQL assigns the setting or keeps a session-level lock,
and those that remain of clients5-5 (DEFAULT) and clients5-6 (the catalog query of a routine).
"""

import sys

from comparison import compare_cases, create_table, execute_all, execute_text, forbid_refusal, open_connection

ROUTINE_COUNT = 500
COUNT_JOBS = "SELECT count(*) FROM jobs WHERE id::text = current_setting('app.job', true)"


def create_trigger(table, statement, event="BEFORE INSERT"):
    return (
        f"CREATE FUNCTION on_{table}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {statement}; RETURN NEW; END$$",
        f"CREATE TRIGGER on_{table} {event} ON {table} FOR EACH ROW EXECUTE FUNCTION on_{table}()",
    )


def create_schema(connection):
    for name in ("jobs", "runs", "claims", "tasks", "notes"):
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
        "CREATE FUNCTION check_id(id int) RETURNS int LANGUAGE plpgsql AS $$BEGIN /* pg_advisory_xact_lock(id) */"
        " IF id < 0 THEN RAISE 'SET LOCAL app.id = 1, set_config(name, value, true) or try_lock(id)'; END IF;"
        " RETURN id; END$$",
        "CREATE FUNCTION scope_id(id int) RETURNS int LANGUAGE plpgsql SET search_path = pg_catalog"
        " AS $$BEGIN SET LOCAL search_path = public; RETURN id; END$$",
        "CREATE TABLE messages (id int)",
        "CREATE FUNCTION run_sql(code text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE code; END'",
        "CREATE FUNCTION set_path(path text) RETURNS text RETURN set_config('search_path', path, true)",
        "CREATE FUNCTION lock_relation(regclass) RETURNS boolean RETURN pg_try_advisory_xact_lock(10)",
        "CREATE FUNCTION set_commented() RETURNS text LANGUAGE sql"
        " AS $$SELECT set_config( -- name\n /* 1 */ 'app.commented', '1', true)$$",
        "CREATE FUNCTION set_quoted() RETURNS text LANGUAGE sql AS 'SELECT set_config($$app.quoted$$, $$1$$, true)'",
        "CREATE FUNCTION count_columns(name text) RETURNS bigint LANGUAGE sql AS"
        " $$SELECT count(*) FROM information_schema.columns WHERE table_schema = 'public' AND table_name = name$$",
        "CREATE PROCEDURE keep_lock() LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_lock(7); COMMIT; END$$",
        "CREATE PROCEDURE use_lock() LANGUAGE plpgsql"
        " AS $$BEGIN PERFORM pg_advisory_lock(8); COMMIT; PERFORM pg_advisory_unlock(8); END$$",
        *create_trigger("logins", "PERFORM set_job(NEW.id)"),
        *create_trigger("leases", "PERFORM pg_advisory_lock(NEW.id)"),
        *create_trigger("runs", "SET LOCAL app.job = '1'"),
        *create_trigger("claims", "PERFORM pg_advisory_xact_lock(NEW.id)"),
        *create_trigger("tasks", "PERFORM pg_advisory_xact_lock(OLD.id)", "AFTER DELETE"),
        *create_trigger("notes", "IF NEW.id < 0 THEN RAISE 'SET LOCAL app.id = 1 or set_config(name, 1)'; END IF"),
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


def lock_on_shard_of_partition(connection, url):
    execute_all(connection, "BEGIN", "SELECT lock_relation('jobs_1'::regclass)")
    return is_lock_free(url, 10)


def unlock_in_sharded_statement(connection, url):
    execute_all(connection, "SELECT pg_advisory_lock(11)", "SELECT pg_advisory_unlock(11) FROM jobs WHERE day = 1")
    return is_lock_free(url, 11)


@forbid_refusal
def read_settings_of_other_spellings(connection, _):
    return [count_after(connection, f"SELECT set_{name}()", f"app.{name}") for name in ("commented", "quoted")]


@forbid_refusal
def read_setting_of_created_table(connection, _):
    return count_after(connection, "CREATE TABLE results AS SELECT set_job(1)")


@forbid_refusal
def read_search_path_of_routine(connection, _):
    query = "SELECT current_schema, count(*) FROM jobs"
    results = [execute_all(connection, "BEGIN", "SELECT double_id(1)", "SHOW search_path")]
    for path in ("'information_schema, public'", "'information_schema, ' || current_setting('search_path')"):
        results.append(execute_all(connection, "SAVEPOINT initial", f"SELECT set_path({path})", query))
        results.append(execute_all(connection, "ROLLBACK TO initial", query))
    results.append(execute_all(connection, "SELECT set_path('public')", "SHOW search_path"))
    results.append(execute_all(connection, "SELECT set_path('public')", query))
    return results, execute_all(connection, "COMMIT", "SHOW search_path")


def read_search_path_of_block(connection, _):
    return execute_all(connection, "BEGIN", "DO $$BEGIN SET LOCAL search_path = public; END$$", "SHOW search_path")


def read_default_setting_of_block(connection, _):
    execute_all(connection, "SET work_mem = '7MB'", "BEGIN", "DO $$BEGIN SET LOCAL work_mem = DEFAULT; END$$")
    return execute_all(connection, "SELECT current_setting('work_mem') = '7MB' FROM jobs WHERE day = 1")


def read_setting_of_partition_key(connection, _):
    return count_after(connection, "INSERT INTO notes VALUES (set_job(1)::int, 1)")


def read_catalog_for_constant(connection, _):
    return execute_all(connection, "SELECT count_columns('jobs')")


def read_catalog_for_parameter(connection, _):
    return execute_text(connection, "SELECT count_columns($1)", "jobs_1")


@forbid_refusal
def read_catalog_for_unsharded_table(connection, _):
    return execute_all(connection, "SELECT count_columns('messages'), 'jobs'")


def read_catalog_for_computed_name(connection, _):
    return execute_all(connection, "SELECT count_columns('jo' || 'bs')")


def lock_in_sharded_trigger(connection, url):
    execute_all(connection, "BEGIN", "INSERT INTO claims VALUES (1, 3), (2, 4)")
    return is_lock_free(url, 3), is_lock_free(url, 4)


def lock_in_dynamic_sql(connection, url):
    execute_all(connection, "BEGIN", "SELECT run_sql('SELECT pg_advisory_xact_lock(12)') FROM jobs WHERE day = 1")
    return is_lock_free(url, 12)


def lock_in_trigger_on_deletion(connection, url):
    execute_all(connection, "BEGIN", "INSERT INTO tasks VALUES (1, 40)", "DELETE FROM tasks WHERE id = 40")
    return is_lock_free(url, 40)


def lock_in_sharded_copy(connection, url):
    execute_all(connection, "BEGIN")
    copy_row(connection, "claims", [1, 9])
    return is_lock_free(url, 9)


@forbid_refusal
def lock_in_autocommit_trigger(connection, url):
    execute_all(connection, "INSERT INTO leases VALUES (5)")
    return is_lock_free(url, 5)


@forbid_refusal
def lock_in_autocommit_block(connection, url):
    execute_all(connection, "DO $$BEGIN PERFORM pg_advisory_lock(6); END$$")
    return is_lock_free(url, 6)


def lock_in_committing_procedure(connection, url):
    execute_all(connection, "CALL keep_lock()")
    return is_lock_free(url, 7)


@forbid_refusal
def run_other_routines(connection, _):
    return execute_all(connection, "CALL use_lock()", "SELECT sum(double_id(id)) FROM jobs")


@forbid_refusal
def call_routines_without_effect(connection, _):
    return execute_all(connection, "SELECT sum(check_id(id) + scope_id(id) + public.double_id(id)) FROM jobs")


@forbid_refusal
def write_tables_with_triggers(connection, _):
    results = []
    for table in ("runs", "tasks", "notes"):
        execute_all(connection, f"INSERT INTO {table} VALUES (0, 10), (1, 11), (2, 12)")
        execute_all(connection, f"INSERT INTO {table} VALUES (1, 13)")
        copy_row(connection, table, [2, 14])
        execute_all(connection, f"UPDATE {table} SET id = id + 10")
        execute_all(connection, f"DELETE FROM {table} WHERE id < 22 {'AND day = 0' if table == 'tasks' else ''}")
        results.append(execute_all(connection, f"SELECT * FROM {table} ORDER BY day, id"))
    return results


@forbid_refusal
def write_without_routine_scan(connection, _):
    query = (
        "SELECT pg_stat_get_xact_tuples_returned('pg_proc'::regclass)"
        " + pg_stat_get_xact_tuples_returned('pg_proc_oid_index'::regclass)"
    )
    execute_all(
        connection,
        f"DO $$BEGIN FOR i IN 1..{ROUTINE_COUNT} LOOP"
        " EXECUTE format('CREATE FUNCTION unrelated_%s() RETURNS int RETURN 1', i); END LOOP; END$$",
    )
    [(initial_row_count,)] = execute_all(connection, "BEGIN", "LOCK TABLE messages", query)
    [(final_row_count,)] = execute_all(connection, "INSERT INTO messages VALUES (1)", query)
    return int(final_row_count) - int(initial_row_count) < ROUTINE_COUNT


DIRECT_CASES = [
    read_computed_setting,
    read_computed_setting_on_its_shard,
    read_setting_of_one_shard,
    read_setting_of_several_shards,
    read_settings_of_other_spellings,
    read_setting_of_created_table,
    read_search_path_of_routine,
    read_setting_of_partition_key,
    read_catalog_for_constant,
    read_catalog_for_parameter,
    read_catalog_for_unsharded_table,
    lock_on_shard_of_partition,
    unlock_in_sharded_statement,
    lock_through_two_rows,
    lock_in_sharded_trigger,
    lock_in_sharded_copy,
    lock_in_dynamic_sql,
    lock_in_trigger_on_deletion,
    lock_in_autocommit_block,
    lock_in_committing_procedure,
    run_other_routines,
    call_routines_without_effect,
    write_tables_with_triggers,
    write_without_routine_scan,
]
INDIRECT_CASES = [
    read_setting_of_dynamic_sql,
    read_search_path_of_block,
    read_default_setting_of_block,
    read_catalog_for_computed_name,
    read_settings_of_triggers,
    read_setting_of_copy,
    lock_in_autocommit_trigger,
]

compare_cases(create_schema, INDIRECT_CASES if "--indirect" in sys.argv else DIRECT_CASES)
