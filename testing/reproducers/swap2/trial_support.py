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
