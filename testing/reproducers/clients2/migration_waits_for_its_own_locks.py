#!/usr/bin/python3
"""Migrations whose prepared transaction keeps a lock for which their change waits, directly or through a query.

Expected: each ends, and only one that replaces or drops what its change newly uses gets 0A000.
Before the fixes all waited until they were cancelled.

--adopted copies an adopted table beside a query of a gateway that waits for the migration. Then it does so beside
queries on a gateway and on a server that have waited longer than the 5 s after which the copy itself cancels them.
"""

import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from trial_support import AdoptedCluster, Cluster, create_table, exit_with_verdict, log_message, wait_until

TIMEOUT_SECONDS = 90
REPLACE_TRIGGER = "CREATE OR REPLACE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"
# (statements, the SQLSTATE of the migration)
OWN_LOCK_CASES = [
    (["ALTER TABLE events ALTER amount TYPE bigint", REPLACE_TRIGGER], None),
    ([REPLACE_TRIGGER, "ALTER TABLE events ADD rank int", "CREATE INDEX ON events (rank)"], None),
    (["ALTER TABLE events ALTER amount TYPE numeric, ADD state mood", "DROP TYPE mood"], "0A000"),
]


class WrongOutcomeError(Exception):
    pass


def start_statements(executor, connection, statements):
    """Returns a future of the first error's SQLSTATE, or of None."""

    def execute_statements():
        try:
            for statement in statements:
                connection.execute(statement)
        except psycopg.Error as error:
            log_message(f"{statement}: {error.sqlstate} {error}")
            return error.sqlstate
        return None

    return executor.submit(execute_statements)


def check_outcome(cluster, future, expected_states, description):
    if wait([future], TIMEOUT_SECONDS).not_done:
        cluster.log_statement("SELECT state, phase, waiting_for FROM lockstep.changes WHERE state = 'RUNNING'")
        raise WrongOutcomeError(f"{description} is still running after {TIMEOUT_SECONDS} s")
    if future.result() not in expected_states:
        raise WrongOutcomeError(f"{description} ended with {future.result()}, expected one of {expected_states}")
    log_message(f"{description}: {future.result() or 'succeeded'}")


def run_beside_query(cluster, executor, states_by_url, query, ddl, wait_seconds=0):
    """Sends ddl once query has waited wait_seconds on each URL for the migration's lock of table carriers."""
    server = cluster.open_connection(cluster.get_primary_url(0))
    connection = cluster.open_connection()
    connection.execute("BEGIN; LOCK TABLE carriers; INSERT INTO carriers VALUES (1)")
    reads = {url: start_statements(executor, cluster.open_connection(url), [query]) for url in states_by_url}
    waiters = (
        "SELECT FROM pg_locks WHERE relation = 'public.carriers'::regclass AND NOT granted"
        f" AND waitstart < now() - interval '{wait_seconds} s'"
    )
    wait_until(lambda: len(server.execute(waiters).fetchall()) == len(reads), TIMEOUT_SECONDS, f"the waits of {query}")
    check_outcome(cluster, start_statements(executor, connection, [ddl, "COMMIT"]), [None], ddl)
    for url, read in reads.items():
        check_outcome(cluster, read, states_by_url[url], f"{query} on {url.rpartition('@')[2]}")


def check_replaced_function(connection):
    """A constraint is validated, and an index rebuilt, with the body that the migration has defined."""
    function = "CREATE OR REPLACE FUNCTION get_fee(numeric) RETURNS numeric IMMUTABLE LANGUAGE sql AS 'SELECT $1 * {}'"
    for statement in [
        function.format(1),
        "INSERT INTO events (day, id, amount) VALUES (0, 1, 1)",
        "CREATE INDEX ON events (get_fee(amount))",
        "BEGIN",
        function.format(10),
        "ALTER TABLE events ALTER amount TYPE int",
        "COMMIT",
        "SET enable_seqscan = off",
    ]:
        connection.execute(statement)
    if connection.execute("SELECT id FROM events WHERE get_fee(amount) = 10").fetchall() != [(1,)]:
        raise WrongOutcomeError("the index has the values of the replaced function")
    connection.execute("ALTER TABLE events ADD CONSTRAINT small CHECK (get_fee(amount) < 50) NOT VALID")
    with contextlib.suppress(psycopg.errors.CheckViolation):
        with connection.transaction():
            connection.execute(function.format(100))
            connection.execute("ALTER TABLE events VALIDATE CONSTRAINT small")
        raise WrongOutcomeError("the constraint was validated with the replaced function")


def run_owned_cases(executor):
    with Cluster(shards=2) as cluster:
        connection = cluster.open_connection()
        create_table(connection, "events", "id int, amount int")
        for statement in [
            "CREATE TABLE carriers (id int)",
            "CREATE TYPE mood AS ENUM ('calm')",
            REPLACE_TRIGGER,
            "CREATE TRIGGER keep_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION keep_row()",
        ]:
            connection.execute(statement)
        for statements, state in OWN_LOCK_CASES:
            migration = start_statements(executor, connection, ["BEGIN", *statements, "COMMIT"])
            check_outcome(cluster, migration, [state], "; ".join(statements))
            connection.rollback()
        # The refused migration has neither dropped the type nor added the column.
        connection.execute("ALTER TABLE events ADD state mood")
        query = "SELECT count(*) FROM events JOIN carriers USING (id)"
        ddl = "ALTER TABLE events ADD priority int"
        run_beside_query(cluster, executor, {cluster.gateway_url: [None, "40001"]}, query, ddl)
        ddl = "DROP TABLE events_2; CREATE TABLE events_3 PARTITION OF events FOR VALUES FROM (3) TO (4)"
        query = "BEGIN; SELECT FROM events; TABLE carriers; COMMIT"
        run_beside_query(cluster, executor, {cluster.gateway_url: ["40P01"]}, query, ddl)
        check_replaced_function(connection)


def run_adopted_cases(executor):
    with AdoptedCluster(shards=1) as cluster:
        cluster.open_connection(cluster.get_primary_url(0)).execute(
            """SET ROLE table_owner; CREATE TABLE carriers (id int); GRANT ALL ON carriers TO PUBLIC;
            CREATE TABLE events (day int, id int, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
            CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1)"""
        )
        cluster.adopt_table("events")
        states_by_url = {cluster.gateway_url: [None]}
        run_beside_query(
            cluster, executor, states_by_url, "TABLE carriers", "ALTER TABLE events ALTER amount TYPE bigint"
        )
        states_by_url[cluster.get_primary_url(0, "app")] = ["57014"]
        # The prepared transaction of this migration is named after its last statement, a catalog request.
        ddl = (
            "ALTER TABLE events ALTER amount TYPE numeric;"
            " CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)"
        )
        run_beside_query(cluster, executor, states_by_url, "TABLE carriers", ddl, wait_seconds=5)


def run_trial():
    with ThreadPoolExecutor(3) as executor:
        try:
            (run_adopted_cases if "--adopted" in sys.argv else run_owned_cases)(executor)
        except WrongOutcomeError as error:
            return str(error)
    return None


exit_with_verdict(run_trial)
