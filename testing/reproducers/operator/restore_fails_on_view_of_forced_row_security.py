#!/usr/bin/python3
"""A verified backup cannot be restored if a materialized view reads a table with FORCE ROW LEVEL SECURITY.

pg_restore refreshes the view as its owner with row_security = off. --control uses a plain view.
Expected: restore exits with 0. Actual: it exits with 2 before any sharded table is restored.
"""

from backup_trial import IS_CONTROL, report_verdict, run_round_trip

STATEMENTS = [
    "CREATE TABLE accounts (id int, is_active boolean)",
    "INSERT INTO accounts VALUES (1, true), (2, false)",
    "CREATE POLICY active_accounts ON accounts USING (is_active)",
    "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
    f"CREATE {'' if IS_CONTROL else 'MATERIALIZED '}VIEW account_count AS SELECT count(*) FROM accounts",
]

report_verdict(lambda: run_round_trip(STATEMENTS, "SELECT * FROM account_count"))
