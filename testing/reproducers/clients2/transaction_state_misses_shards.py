#!/usr/bin/python3
"""clients2-9: settings and modes of a transaction that do not reach the work that depends on them.

--control moves each setting before that work, or uses its other form.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE items (order_id int CONSTRAINT items_order REFERENCES orders DEFERRABLE);
CREATE TABLE payments (id int);
CREATE TABLE audit (reason text);
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN INSERT INTO audit VALUES (current_setting('app.reason', true)); RETURN NULL; END$$;
CREATE CONSTRAINT TRIGGER write_audit AFTER INSERT ON payments INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION write_audit()
"""
SET_REASON, INSERT_PAYMENT = "SET LOCAL app.reason = 'refund'", "INSERT INTO payments VALUES (1)"
SET_TIME_ZONE = "SET timezone = 'Asia/Tokyo'"
DECLARE_CURSOR = "DECLARE rows CURSOR FOR SELECT created::text FROM events WHERE day = 1"
UPDATE_EVENTS = "UPDATE events SET created = created WHERE day = 1"

# The name, the statements, and PostgreSQL's result of the last statement or its first SQLSTATE.
CASES = [
    (
        "deferred trigger",
        [
            "BEGIN",
            *([SET_REASON, INSERT_PAYMENT] if IS_CONTROL else [INSERT_PAYMENT, SET_REASON]),
            "COMMIT",
            "SELECT reason FROM audit",
        ],
        [("refund",)],
    ),
    (
        "read-only mode",
        [
            "BEGIN",
            "SET TRANSACTION READ ONLY" if IS_CONTROL else "SELECT set_config('transaction_read_only', 'on', true)",
            UPDATE_EVENTS,
        ],
        "25006",
    ),
    (
        "named constraint",
        ["BEGIN", f"SET CONSTRAINTS {'ALL' if IS_CONTROL else 'items_order'} DEFERRED", UPDATE_EVENTS],
        "UPDATE 2",
    ),
    (
        "named constraints of both kinds of table",
        [
            "BEGIN",
            UPDATE_EVENTS,
            "SET CONSTRAINTS public.items_order, events_key DEFERRED;",
            "INSERT INTO items VALUES (1)",
            "INSERT INTO events (day, id, code) VALUES (1, 3, 7), (1, 4, 7), (2, 3, 7), (2, 4, 7)",
        ],
        "INSERT 0 4",
    ),
    (
        "constraint of a partition",
        [
            "BEGIN",
            "SET CONSTRAINTS events_1_day_code_key DEFERRED",
            "SELECT FROM orders",
            "INSERT INTO events (day, id, code) VALUES (1, 3, 7), (1, 4, 7)",
        ],
        "INSERT 0 2",
    ),
    (
        "qualified constraint of a sharded table",
        [
            "BEGIN",
            "SET CONSTRAINTS public.events_key DEFERRED",
            "INSERT INTO events (day, id, code) VALUES (1, 3, 7), (1, 4, 7), (2, 3, 7), (2, 4, 7)",
        ],
        "INSERT 0 4",
    ),
    ("unknown qualified constraint", ["BEGIN", "SET CONSTRAINTS public.missing DEFERRED"], "42704"),
    ("unknown constraint", ["BEGIN", "SET CONSTRAINTS missing DEFERRED"], "42704"),
    (
        "open cursor",
        [
            "BEGIN",
            *([SET_TIME_ZONE, DECLARE_CURSOR] if IS_CONTROL else [DECLARE_CURSOR, SET_TIME_ZONE]),
            "MOVE 1 FROM rows",
            "FETCH 1 FROM rows",
        ],
        [("2027-01-01 09:00:00+09",)],
    ),
]


def execute_all(cluster, statements):
    with cluster.open_connection() as connection:
        try:
            cursor = [connection.execute(sql) for sql in statements][-1]
            return cursor.fetchall() if cursor.description else cursor.statusmessage
        except psycopg.Error as error:
            if error.sqlstate is None:
                raise
            return error.sqlstate
        finally:
            connection.rollback()


def run_trial():
    failed_cases = []
    with Cluster() as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        create_table(
            connection,
            "events",
            "id int, created timestamptz DEFAULT '2027-01-01Z', code int, CONSTRAINT events_key UNIQUE (day, code) DEFERRABLE",
        )
        connection.execute("INSERT INTO events VALUES (1, 1), (1, 2)")
        for name, statements, expected in CASES:
            actual = execute_all(cluster, statements)
            log_message(f"{name}: expected {expected}, got {actual}")
            if actual not in (expected, "0A000"):
                failed_cases.append(name)
    return f"other results than PostgreSQL's: {failed_cases}" if failed_cases else None


exit_with_verdict(run_trial)
