#!/usr/bin/python3
"""operator4-7: restore exits with 0, but recomputes stored generated values whose function has been replaced.

--control does not replace the function.
"""

import tempfile

from trial_support import IS_CONTROL, execute_statements, report_verdict
from common import Cluster

FUNCTION = "CREATE OR REPLACE FUNCTION get_tax(amount int) RETURNS int IMMUTABLE RETURN amount * {} / 100"


def run_trial():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(shards=1) as source:
            execute_statements(
                source,
                FUNCTION.format(19),
                "CREATE TABLE invoices (day int PRIMARY KEY, amount int,"
                " tax int GENERATED ALWAYS AS (get_tax(amount)) STORED) PARTITION BY RANGE (day)",
                "CREATE TABLE invoices_0 PARTITION OF invoices FOR VALUES FROM (0) TO (9)",
                "INSERT INTO invoices VALUES (0, 100)",
                FUNCTION.format(19 if IS_CONTROL else 21),
            )
            expected = source.log_statement("SELECT * FROM invoices")
            source.run_command("backup", directory, check=True)
        with Cluster(shards=1) as target:
            target.run_command("restore", directory, check=True)
            actual = target.log_statement("SELECT * FROM invoices")
    return actual != expected, f"backup and restore exit with 0; before {expected}; after {actual}"


report_verdict(run_trial)
