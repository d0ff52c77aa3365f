#!/usr/bin/python3
"""A migration replaces a function that its ALTER TABLE calls indirectly, in the same transaction.

Expected: the rows get the values of the body that exists at the ALTER TABLE, or 0A000.
Actual: COMMIT succeeds, and the rows have the values of an earlier or a later body.

--control runs the same statements without BEGIN and COMMIT.
"""

from trial_support import IS_CONTROL, check_migrations, run_main

BEGIN, COMMIT = ("SELECT 1", "SELECT 1") if IS_CONTROL else ("BEGIN", "COMMIT")
CONVERT = "ALTER TABLE {table} ALTER amount TYPE bigint USING {table}_outer(amount)"


def build_function(name, result, verb="CREATE OR REPLACE"):
    return (
        f"{verb} FUNCTION {{table}}_{name}(x int) RETURNS int LANGUAGE plpgsql IMMUTABLE"
        f" AS $$BEGIN RETURN {result}; END$$"
    )


INNER, OUTER = build_function("inner", "x + 1"), build_function("outer", "{table}_inner(x)")
CASES = {
    "dropped_and_created": (
        [
            INNER,
            OUTER,
            BEGIN,
            "DROP FUNCTION {table}_inner",
            build_function("inner", "x + 10", "CREATE"),
            CONVERT,
            COMMIT,
        ],
        "amount",
        "11",
    ),
    "replaced_afterwards": ([INNER, BEGIN, OUTER, CONVERT, build_function("inner", "x + 100"), COMMIT], "amount", "2"),
    "domain_default": (
        [
            INNER,
            "CREATE DOMAIN {table}_type AS int DEFAULT {table}_inner(1)",
            BEGIN,
            build_function("inner", "x + 10"),
            "ALTER TABLE {table} ADD fee {table}_type",
            COMMIT,
        ],
        "fee",
        "11",
    ),
}

run_main(lambda: check_migrations(CASES))
