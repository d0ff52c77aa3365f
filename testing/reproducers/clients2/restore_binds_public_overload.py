#!/usr/bin/python3
"""migration4-2: with citext installed, a restore binds calls of built-in functions to overloads in public.

--control omits the extension.
"""

import tempfile

from trial_support import IS_CONTROL, Cluster, exit_with_verdict

DOCUMENT_COLUMN = "document jsonb DEFAULT pg_catalog.to_jsonb(1.25::float8)"
STATEMENTS = [
    *([] if IS_CONTROL else ["CREATE EXTENSION citext"]),
    "CREATE TABLE scores (score float8); INSERT INTO scores VALUES (1.25)",
    "CREATE FUNCTION to_jsonb(float8) RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN round($1::numeric)::text::jsonb",
    "CREATE VIEW documents AS SELECT pg_catalog.to_jsonb(score) AS document FROM scores",
    "CREATE FUNCTION array_ndims(float8[]) RETURNS int IMMUTABLE RETURN 0",
    "CREATE FUNCTION get_document(float8) RETURNS jsonb IMMUTABLE RETURN pg_catalog.to_jsonb($1)",
    "CREATE VIEW aliases AS WITH to_jsonb(a) AS (SELECT 1.25::float8), array_ndims(b) AS MATERIALIZED (SELECT 2)"
    " SELECT DISTINCT ON (a) pg_catalog.to_jsonb(a), public.to_jsonb(a) AS rounded, get_document(a), b,"
    " (SELECT sum(c) FROM pg_catalog.array_ndims(ARRAY[a]) array_ndims(c)),"
    " (SELECT d FROM scores to_jsonb(d) LIMIT 1),"
    " ARRAY[b, NULL] @> ARRAY[b] AS contains FROM to_jsonb, array_ndims",
    "CREATE EXTENSION intarray",
    f"CREATE TABLE results (score float8, {DOCUMENT_COLUMN})",
    f"CREATE TABLE events (day int PRIMARY KEY, score float8, {DOCUMENT_COLUMN}) PARTITION BY RANGE (day)",
    "CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (1)",
]
QUERIES = [
    "SELECT * FROM documents",
    "SELECT * FROM aliases",
    "INSERT INTO results VALUES (1.25) RETURNING document",
    "INSERT INTO events VALUES (0, 1.25) RETURNING document",
]


def read_results(cluster):
    with cluster.open_connection() as connection:
        return [connection.execute(query).fetchall() for query in QUERIES]


def run_trial():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(shards=1) as source, source.open_connection() as connection:
            for statement in STATEMENTS:
                connection.execute(statement)
            source.run_command("backup", directory, check=True)
            expected = read_results(source)
        with Cluster(shards=1) as target:
            target.run_command("restore", directory, check=True)
            result = read_results(target)
    return f"the restored objects give {result}, expected {expected}" if result != expected else None


exit_with_verdict(run_trial)
