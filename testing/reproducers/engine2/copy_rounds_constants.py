#!/usr/bin/python3
"""A copy that is submitted with extra_float_digits = 0 rounds floating-point constants.

Expected (CS1, CS3): existing rows get the new column's default, and an existing CHECK keeps its bound.
Actual: the rows get a rounded default; the CHECK is rounded, so a valid row aborts the change with 23514.

--control uses extra_float_digits = 1.
"""

from trial_support import IS_CONTROL, check_migrations, run_main

SETTING = f"SET extra_float_digits = {int(IS_CONTROL)}"
REWRITE = "ALTER TABLE {table} ALTER amount TYPE bigint"
CASES = {
    "new_default": (
        [SETTING, REWRITE + ", ADD ratio float8 DEFAULT '0.30000000000000004'"],
        "ratio",
        "0.30000000000000004",
    ),
    "old_check": (
        ["ALTER TABLE {table} ADD weight real DEFAULT 16777215 CHECK (weight <= '16777215')", SETTING, REWRITE],
        "weight::int",
        "16777215",
    ),
}

run_main(lambda: check_migrations(CASES))
