"""Shared functions of the scripts in this directory."""

import sys
import traceback
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from common import AdoptedCluster, Cluster, log_message, wait_until  # noqa: E402,F401

IS_CONTROL = "--control" in sys.argv


def run_main(run_trial):
    """Exits with the result of run_trial, or with 2 if it raises an exception."""
    try:
        exit_code = run_trial()
    except Exception as error:
        traceback.print_exc()
        print(f"TRIAL FAILED: {error!r}")
        exit_code = 2
    sys.exit(exit_code)


def report_verdict(has_bug, summary):
    print(f"{'BUG' if has_bug else 'PASS'}: {summary}")
    return int(has_bug)


def execute_statement(connection, statement):
    """Returns the rows or the command tag of statement, or a string that starts with ERROR."""
    try:
        cursor = connection.execute(statement, prepare=False)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {' '.join(str(error).split())[:200]}"


def get_days_by_shard(connection, table):
    """Returns the day of one partition of table for each shard id."""
    rows = connection.execute("SELECT shard_id, partition_name FROM lockstep.partitions").fetchall()
    return {shard_id: int(name.rsplit("_", 1)[1]) for shard_id, name in rows if name.startswith(f"{table}_")}


def prepare_and_describe(connection, name, statement):
    """Sends Parse without parameter types, and Describe, as asyncpg, pgx and tokio-postgres do."""
    connection.pgconn.prepare(name.encode(), statement.encode())
    description = connection.pgconn.describe_prepared(name.encode())
    if description.error_message:
        raise RuntimeError(description.error_message.decode())


def execute_prepared(connection, name, *parameters):
    """Returns the command tag, or a string that starts with ERROR."""
    result = connection.pgconn.exec_prepared(name.encode(), [str(value).encode() for value in parameters])
    if result.error_message:
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b""
        return f"ERROR {sqlstate.decode()} {' '.join(result.error_message.decode().split())[:200]}"
    return result.command_status.decode()
