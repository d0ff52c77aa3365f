#!/usr/bin/python3
"""ADD COLUMN of a domain whose default reads a custom setting, in a statement without parentheses.

Expected: every row gets the session's value, or 0A000. Actual: every row gets NULL.

--control adds a CHECK constraint to the statement, whose parentheses make the plan keep the setting.
"""

from trial_support import IS_CONTROL, check_migrations, run_main

STATEMENTS = [
    "CREATE DOMAIN tenant_name AS text DEFAULT current_setting('app.tenant', true)",
    "SET app.tenant = 'morrow'",
    "ALTER TABLE {table} ADD tenant tenant_name" + (", ADD CHECK (id >= 0)" if IS_CONTROL else ""),
]

run_main(lambda: check_migrations({"events": (STATEMENTS, "tenant", "morrow")}))
