#!/usr/bin/python3
"""migration4-2: with citext installed, a restore binds calls of built-in functions to overloads in public.

--control omits the extension.
"""

import tempfile

from trial_support import IS_CONTROL, Cluster, exit_with_verdict

STATEMENTS = [
    *([] if IS_CONTROL else ["CREATE EXTENSION citext"]),
    "CREATE TABLE scores (score float8); INSERT INTO scores VALUES (1.25)",
    "CREATE FUNCTION to_jsonb(float8) RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN round($1::numeric)::text::jsonb",
    "CREATE VIEW documents AS SELECT pg_catalog.to_jsonb(score) AS document FROM scores",
]


def run_trial():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(shards=1) as source, source.open_connection() as connection:
            for statement in STATEMENTS:
                connection.execute(statement)
            expected = source.log_statement("SELECT * FROM documents")
            source.run_command("backup", directory, check=True)
        with Cluster(shards=1) as target:
            target.run_command("restore", directory, check=True)
            result = target.log_statement("SELECT * FROM documents")
    return f"the restored view gives {result}, expected {expected}" if result != expected else None


exit_with_verdict(run_trial)
