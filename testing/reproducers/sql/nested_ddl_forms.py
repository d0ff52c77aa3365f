"""DDL on a shared object inside a routine applies on every shard, or gets 0A000 and has no effect.

The usual conditional migration in a DO block must work. `verify` names a routine that differs between shards.
"""

import sys

import psycopg

from comparison import create_table, execute_all, open_connection
from common import Cluster

ACCEPTED = [
    "DO $$BEGIN -- To rollback, drop it.\nCREATE TYPE state AS ENUM ('new');"
    " EXCEPTION WHEN duplicate_object THEN NULL; END$$",
    "ALTER TABLE orders ADD state state DEFAULT 'new'",
    "CALL run_sql('CREATE TABLE rates (factor int); CREATE VIEW all_rates AS TABLE rates')",
    "CREATE FUNCTION get_rate() RETURNS int RETURN (SELECT factor FROM rates)",
    "CREATE FUNCTION get_rate(extra int) RETURNS int RETURN extra",
    "CREATE FUNCTION age(rate rates) RETURNS int RETURN rate.factor",
    "CALL run_sql('COMMENT ON FUNCTION get_fee IS ''fee''; GRANT SELECT ON rates TO reader')",
    "CALL run_sql('DROP TABLE rates CASCADE')",
    "CREATE EXTENSION citext",
]
NESTED_DDL = [
    "ALTER FUNCTION get_fee RENAME TO get_cost",
    "DROP FUNCTION get_fee",
    "REVOKE ALL ON FUNCTION get_fee FROM application",
    "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO reader",
    "ALTER TYPE state ADD VALUE ''done''",
    "ALTER TYPE address ADD ATTRIBUTE city text",
    "ALTER TABLE address RENAME street TO road",
    "DROP TYPE address",
    "ALTER DOMAIN quantity DROP CONSTRAINT positive",
    "DROP EXTENSION citext",
    "CREATE CAST (text AS quantity) WITH INOUT AS IMPLICIT",
    "CREATE OPERATOR + (RIGHTARG = int, FUNCTION = int4um)",
    "DROP OWNED BY CURRENT_USER CASCADE",
]
REFUSED = [
    *(f"CALL run_sql('{sql}')" for sql in NESTED_DDL),
    "BEGIN; CREATE TYPE other AS ENUM (); CALL run_sql('DROP FUNCTION get_fee'); COMMIT",
    "DO $$BEGIN COMMIT; DROP FUNCTION get_fee; END$$",
    "DO $$BEGIN CALL run_sql('DROP TYPE state CASCADE'); END$$",
    "DO $$BEGIN CREATE FUNCTION abs(text) RETURNS int RETURN 1; END$$",
]


def get_sqlstate(cluster, sql):
    try:
        with open_connection(cluster.gateway_url) as connection:
            execute_all(connection, sql)
    except psycopg.Error as error:
        return error.sqlstate


def find_violations(cluster):
    with open_connection(cluster.gateway_url) as connection:
        create_table(connection, "orders", "id int")
        execute_all(
            connection,
            "INSERT INTO orders SELECT day, 1 FROM generate_series(0, 2) day",
            "CREATE PROCEDURE run_sql(sql text) LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; END'",
            "CREATE FUNCTION get_fee(amount int) RETURNS int LANGUAGE sql AS 'SELECT amount + 1'",
            "CREATE TYPE address AS (street text)",
            "CREATE DOMAIN quantity int CONSTRAINT positive CHECK (VALUE > 0)",
        )
    for statements, expected in ((ACCEPTED, None), (REFUSED, "0A000")):
        for sql in statements:
            if (actual := get_sqlstate(cluster, sql)) != expected:
                yield f"{sql}: expected {expected}, got {actual}"
    with open_connection(cluster.get_login_url("application")) as connection:
        if (rows := execute_all(connection, "SELECT get_fee(id), state FROM orders")) != [("2", "new")] * 3:
            yield f"after the refusals the table has {rows}"
    if (result := cluster.run_command("verify")).returncode:
        yield f"verify failed: {result.stdout}"
    with open_connection(cluster.get_primary_url(0)) as connection:
        execute_all(
            connection,
            "SET ROLE lockstep_routine",
            "CREATE OR REPLACE FUNCTION public.get_fee(amount int) RETURNS int LANGUAGE sql AS 'SELECT 0'",
            "CREATE FUNCTION public.get_rate(text) RETURNS int RETURN 0",
        )
    result = cluster.run_command("verify")
    if result.returncode != 1 or not all(name in result.stdout for name in ("get_fee(integer)", "get_rate(text)")):
        yield f"verify does not name the different routines: {result.stdout}"


with Cluster() as test_cluster:
    violation_count = 0
    for violation in find_violations(test_cluster):
        print("BUG:", violation, flush=True)
        violation_count += 1
sys.exit(int(violation_count > 0))
