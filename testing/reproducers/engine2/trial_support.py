"""Shared functions of the scripts in this directory."""

import sys
import traceback
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from common import AdoptedCluster, Cluster, log_message, wait_until  # noqa: E402,F401

IS_CONTROL = "--control" in sys.argv


def run_main(find_violations):
    """Exits with 1 if find_violations returns any, with 0 if not, and with 2 if it raises an exception."""
    try:
        violations = find_violations()
    except Exception as error:
        traceback.print_exc()
        print(f"TRIAL FAILED: {error!r}")
        sys.exit(2)
    for violation in violations:
        print("BUG:", violation)
    if not violations:
        print("PASS")
    sys.exit(int(bool(violations)))


def execute_statement(connection, statement):
    """Returns the rows or the command tag of statement, or a string that starts with ERROR."""
    try:
        cursor = connection.execute(statement, prepare=False)
        return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {' '.join(str(error).split())[:300]}"


def check_migrations(cases):
    """Runs each (statements, column, expected) of cases on its own table. A 0A000 without an effect is accepted."""
    violations = []
    with Cluster(shards=2) as cluster:
        for table, (statements, column, expected) in cases.items():
            cluster.create_table(table, partition_count=2, row_count=2)
            with cluster.open_connection() as connection:
                results = [execute_statement(connection, text.replace("{table}", table)) for text in statements]
            errors = [result for result in results if str(result).startswith("ERROR")]
            if errors and not errors[0].startswith("ERROR 0A000"):
                violations.append(f"{table}: {errors[0]}")
            elif errors:
                log_message(f"{table}: refused")
            elif (rows := cluster.log_statement(f"SELECT DISTINCT ({column})::text FROM {table}")) != [(expected,)]:
                violations.append(f"{table}: {column} is {rows}, expected {expected}")
    return violations
