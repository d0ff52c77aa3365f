#!/usr/bin/python3
"""A verified backup cannot be restored if loading an unpartitioned table calls a routine with an unqualified name.

pg_restore runs with an empty search_path. The default case is a CHECK whose function calls another function;
--materialized-view uses a view whose function reads a table. --control qualifies the names.
Expected: restore exits with 0. Actual: it exits with 2 before any sharded table is restored.
"""

import sys

from backup_trial import IS_CONTROL, report_verdict, run_round_trip

SCHEMA = "public." if IS_CONTROL else ""
CHECK_STATEMENTS = [
    "CREATE FUNCTION normalize_code(code text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(code)'",
    "CREATE FUNCTION is_valid_code(code text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE"
    f" AS 'BEGIN RETURN {SCHEMA}normalize_code(code) = code; END'",
    "CREATE TABLE depots (code text CHECK (is_valid_code(code)))",
    "INSERT INTO depots VALUES ('AMS')",
    # CREATE TABLE evaluates these constants.
    "CREATE DOMAIN depot_code AS text CHECK (is_valid_code(VALUE))",
    "CREATE TABLE routes (codes depot_code[] DEFAULT '{AMS}',"
    " is_valid boolean GENERATED ALWAYS AS (is_valid_code('AMS')) STORED)",
]
VIEW_STATEMENTS = [
    "CREATE TABLE depots (code text)",
    "INSERT INTO depots VALUES ('AMS')",
    f"CREATE FUNCTION count_depots() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM {SCHEMA}depots'",
    "CREATE MATERIALIZED VIEW depot_count AS SELECT count_depots()",
]
STATEMENTS = VIEW_STATEMENTS if "--materialized-view" in sys.argv else CHECK_STATEMENTS

report_verdict(lambda: run_round_trip(STATEMENTS, "SELECT * FROM depots"))
