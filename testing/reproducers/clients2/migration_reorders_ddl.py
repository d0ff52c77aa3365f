#!/usr/bin/python3
"""clients3-1, -2, -7: DDL that waits for COMMIT changes places with the other statements of its migration.

Each migration must give PostgreSQL's rows, or be refused without an effect. The bug commits other rows, or never ends.
In a case, @ stands for its name. Its sharded table is @, and its unpartitioned table @_carriers.
"""

import threading

import psycopg
from trial_support import Cluster, create_table, exit_with_verdict, log_message, wait_until

TIMEOUT_SECONDS = 60
SETUP = """
CREATE TYPE @_state AS ENUM ('open', 'closed');
CREATE DOMAIN @_rate AS int DEFAULT 1;
CREATE TABLE @_carriers (id int PRIMARY KEY, rate int, state @_state);
INSERT INTO @_carriers VALUES (1, 10, 'open'), (2, 10, 'closed');
CREATE FUNCTION @_convert(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
CREATE FUNCTION @_stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.rate = @_convert(1.0); RETURN NEW; END';
INSERT INTO @ VALUES (0, 1, -1), (1, 1, -1), (2, 1, -1)
"""
QUERY_STATE = """
SELECT ARRAY(SELECT t::text FROM @_carriers t ORDER BY id), @_convert(1), to_regtype('@_level')::text,
  enum_range(NULL::@_state)::text, (SELECT count(*) FROM versions)
"""
NEW_COLUMN = ["CREATE TYPE @_level AS ENUM ('low', 'high')", "ALTER TABLE @ ADD level @_level DEFAULT 'low'"]
REPLACEMENT = "CREATE OR REPLACE FUNCTION @_convert(numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 100'"
OVERLOAD = "CREATE FUNCTION @_convert(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 100'"
CONVERSION = "ALTER TABLE @ ALTER amount TYPE bigint USING @_convert(amount)"
VERSION = "INSERT INTO versions VALUES ('@')"
CARRIER_COLUMN = "ALTER TABLE @_carriers ADD level @_level DEFAULT 'high'"
CONDITIONAL_TYPE = f"DO $$BEGIN {NEW_COLUMN[0]}; EXCEPTION WHEN duplicate_object THEN NULL; END$$"
QUERY_BOTH_LEVELS = "SELECT min(a.level)::text || max(b.level) FROM @ a, @_carriers b"
QUERY_LEVEL = "SELECT DISTINCT level::text FROM @"
QUERY_AMOUNT = "SELECT DISTINCT amount FROM @"

# The statements, and a query with its value.
COMMITTED_CASES = {
    "unrelated_ddl": (["ALTER TABLE @_carriers ADD email text", *NEW_COLUMN, VERSION], QUERY_LEVEL, "low"),
    "unrelated_replacement": (
        [*NEW_COLUMN, REPLACEMENT, "UPDATE @_carriers SET rate = 3", VERSION],
        QUERY_LEVEL,
        "low",
    ),
    "adjacent_overload": ([OVERLOAD, CONVERSION, VERSION], QUERY_AMOUNT, -100),
    "adjacent_default": (
        ["ALTER DOMAIN @_rate SET DEFAULT 2", "ALTER TABLE @ ADD fee @_rate", VERSION],
        "SELECT DISTINCT fee FROM @",
        2,
    ),
    "unused_replacement": ([REPLACEMENT, VERSION, "ALTER TABLE @ ALTER amount TYPE bigint"], QUERY_AMOUNT, -1),
    "absent_type": (["CREATE TABLE @_plain (id int)", "DROP TYPE IF EXISTS @_level", *NEW_COLUMN], QUERY_LEVEL, "low"),
    "later_owner": ([*NEW_COLUMN, "ALTER TYPE @_level OWNER TO CURRENT_USER"], QUERY_LEVEL, "low"),
    "dynamic_block": (
        [f"DO $$BEGIN PERFORM FROM pg_type; EXECUTE $sql${NEW_COLUMN[0]}$sql$; END$$", NEW_COLUMN[1]],
        QUERY_LEVEL,
        "low",
    ),
    "conditional_type": ([CONDITIONAL_TYPE, NEW_COLUMN[1], VERSION], QUERY_LEVEL, "low"),
    "sharded_use_first": ([*NEW_COLUMN, CARRIER_COLUMN, VERSION], QUERY_BOTH_LEVELS, "lowhigh"),
    "sharded_use_last": (
        [
            CONDITIONAL_TYPE,
            CARRIER_COLUMN,
            "CREATE DOMAIN @_grade AS @_level",
            "CREATE TABLE @_grades (grade @_grade)",
            NEW_COLUMN[1],
            "INSERT INTO @_grades VALUES ('low')",
        ],
        QUERY_BOTH_LEVELS,
        "lowhigh",
    ),
}

# The statements, and the SQLSTATE.
REFUSED_CASES = {
    "dropped_type": ([*NEW_COLUMN, "ALTER TABLE @_carriers DROP state", "DROP TYPE @_state"], "0A000"),
    "own_lock": (
        [
            *NEW_COLUMN,
            "ALTER TABLE @_carriers ADD email text",
            "CREATE FUNCTION @_f() RETURNS int LANGUAGE sql AS 'SELECT rate FROM @_carriers'",
        ],
        "55P03",
    ),
    "replaced_function": ([*NEW_COLUMN, REPLACEMENT, "UPDATE @_carriers SET rate = @_convert(rate)"], "0A000"),
    "fired_trigger": (
        [
            "CREATE TRIGGER stamp BEFORE UPDATE ON @_carriers FOR EACH ROW EXECUTE FUNCTION @_stamp()",
            *NEW_COLUMN,
            REPLACEMENT,
            "UPDATE @_carriers SET id = id",
        ],
        "0A000",
    ),
    "renamed_label": (
        [*NEW_COLUMN, "ALTER TYPE @_state RENAME VALUE 'open' TO 'new'", "DELETE FROM @_carriers WHERE state = 'open'"],
        "0A000",
    ),
    "writing_block": ([f"DO $$BEGIN {NEW_COLUMN[0]}; DELETE FROM @_carriers; END$$", NEW_COLUMN[1]], "0A000"),
    "block_with_writing_call": (
        [f"DO $$BEGIN {NEW_COLUMN[0]}; PERFORM @_clear(); END$$", NEW_COLUMN[1]],
        "0A000",
    ),
    "block_with_reading_call": (
        [f"DO $$BEGIN IF @_count() > 0 THEN {NEW_COLUMN[0]}; END IF; END$$", NEW_COLUMN[1]],
        "0A000",
    ),
    "error_after_sharded_use_first": ([*NEW_COLUMN, CARRIER_COLUMN, "SELECT 1 / 0"], "22012"),
    "error_after_sharded_use_last": ([NEW_COLUMN[0], CARRIER_COLUMN, NEW_COLUMN[1], "SELECT 1 / 0"], "22012"),
    "write_between_uses": ([NEW_COLUMN[0], CARRIER_COLUMN, VERSION, NEW_COLUMN[1]], "0A000"),
    "replaced_enum": (
        [
            "ALTER TYPE @_state RENAME TO @_old",
            "CREATE TYPE @_state AS ENUM ('open', 'closed', 'lost')",
            "ALTER TABLE @_carriers ALTER state TYPE @_state USING state::text::@_state",
            "ALTER TABLE @ ADD state @_state",
        ],
        "0A000",
    ),
    "earlier_default": (["ALTER DOMAIN @_rate SET DEFAULT 2", VERSION, "ALTER TABLE @ ADD fee @_rate"], "0A000"),
    "later_check": (["ALTER TABLE @ ALTER amount TYPE @_rate", "ALTER DOMAIN @_rate ADD CHECK (VALUE > 0)"], "0A000"),
    "later_default": (
        [
            "CREATE DOMAIN @_level AS int DEFAULT 1",
            "ALTER TABLE @ ADD fee @_level",
            "ALTER DOMAIN @_level SET DEFAULT 2",
        ],
        "0A000",
    ),
    "earlier_overload": ([OVERLOAD, VERSION, CONVERSION], "0A000"),
}
# Each creates an object for the cases with that name.
EXTRA_SETUP = {
    "block_with_writing_call": "CREATE FUNCTION @_clear() RETURNS void LANGUAGE sql AS 'DELETE FROM @_carriers'",
    "block_with_reading_call": "CREATE FUNCTION @_count() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM @_carriers'",
}


def check_disconnection(cluster, connection):
    """A client that disconnects leaves no type that was committed for both kinds of table."""
    create_table(connection, "lost", "id int")
    with cluster.open_connection() as client:
        for statement in ["BEGIN", *NEW_COLUMN, "CREATE TABLE @_plain (level @_level)"]:
            client.execute(statement.replace("@", "lost"))
        client.close()
    wait_until(lambda: connection.execute("SELECT to_regtype('lost_level')").fetchone() == (None,), 60, "DROP TYPE")


def find_outdated_indexes(connection):
    """A new column that rewrites the table builds its indexes with the body that the migration has defined."""
    function = "CREATE OR REPLACE FUNCTION get_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}'"
    create_table(connection, "fees", "id int")
    for statement in [function.format(1), "INSERT INTO fees VALUES (0, 1)", "CREATE INDEX ON fees (get_fee(id))"]:
        connection.execute(statement)
    connection.execute("SET enable_seqscan = off")
    for factor, column in enumerate(["float8 DEFAULT random()", "int GENERATED ALWAYS AS (id) STORED"], 2):
        state = run_migration(connection, "fees", [function.format(factor), f"ALTER TABLE @ ADD c{factor} {column}"])
        if state or connection.execute(f"SELECT id FROM fees WHERE get_fee(id) = {factor}").fetchall() != [(1,)]:
            yield f"ADD {column}: {state or 'the index has the values of the replaced function'}"


def run_migration(connection, name, statements):
    """Returns None after a commit, or the SQLSTATE. A migration that hangs is cancelled."""
    timer = threading.Timer(TIMEOUT_SECONDS, connection.cancel)
    timer.start()
    try:
        with connection.transaction():
            for statement in statements:
                connection.execute(statement.replace("@", name))
    except psycopg.Error as error:
        log_message(name, error.sqlstate, error)
        return error.sqlstate
    finally:
        timer.cancel()
    return None


def run_trial():
    failures = []
    with Cluster(shards=2) as cluster, cluster.open_connection() as connection:
        connection.prepare_threshold = None
        connection.execute("CREATE TABLE versions (name text PRIMARY KEY)")

        def query_rows(query, name):
            return connection.execute(query.replace("@", name)).fetchall()

        def read_state(name):
            return query_rows(QUERY_STATE, name), query_rows("SELECT * FROM @ ORDER BY day", name)

        for name in [*COMMITTED_CASES, *REFUSED_CASES]:
            create_table(connection, name, "id int, amount int")
            for statement in SETUP.split(";\n"):
                connection.execute(statement.replace("@", name))
        for name, statement in EXTRA_SETUP.items():
            connection.execute(statement.replace("@", name))
        for name, (statements, query, expected) in COMMITTED_CASES.items():
            actual = run_migration(connection, name, statements) or query_rows(query, name)
            if actual != [(expected,)]:
                failures.append(f"{name}: {actual}")
        for name, (statements, expected) in REFUSED_CASES.items():
            initial_state = read_state(name)
            actual = run_migration(connection, name, statements)
            if actual != expected or read_state(name) != initial_state:
                failures.append(f"{name}: {actual or 'committed'}")
        failures += find_outdated_indexes(connection)
        if not failures:
            check_disconnection(cluster, connection)
    return "; ".join(failures)


exit_with_verdict(run_trial)
