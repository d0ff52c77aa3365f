#!/usr/bin/python3
"""operator4-7: restore exits with 0, but recomputes stored generated values whose function has been replaced.

--control does not replace the function.
"""

import tempfile

from trial_support import IS_CONTROL, execute_statements, report_verdict
from common import Cluster

FUNCTION = "CREATE OR REPLACE FUNCTION get_tax(amount int) RETURNS int IMMUTABLE RETURN amount * {} / 100"
QUERY = "SELECT t::text FROM invoices t UNION ALL SELECT tableoid::regclass || t::text FROM quotes t ORDER BY 1"
INSERT_ROWS = "INSERT INTO invoices VALUES ({0}, 100); INSERT INTO quotes VALUES (100 + {0}00)"


def run_trial():
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(shards=1) as source:
            execute_statements(
                source,
                FUNCTION.format(19),
                "CREATE TABLE invoices (day int PRIMARY KEY, amount int,"
                " tax int GENERATED ALWAYS AS (get_tax(amount)) STORED) PARTITION BY RANGE (day)",
                "CREATE TABLE invoices_0 PARTITION OF invoices FOR VALUES FROM (0) TO (9)",
                "CREATE INDEX ON invoices (tax); ALTER TABLE invoices ADD CHECK (tax > 0), ADD note text",
                "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
                "CREATE TRIGGER keep_row BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION keep_row()",
                "ALTER TABLE invoices ADD CHECK (amount > 0) NOT VALID; COMMENT ON COLUMN invoices.tax IS 'VAT'",
                'CREATE TABLE quotes (amount int, "Tax" int GENERATED ALWAYS AS (get_tax(amount)) STORED UNIQUE,'
                " id serial); CREATE TABLE offers (note text) INHERITS (quotes)",
                INSERT_ROWS.format(0),
                "INSERT INTO offers VALUES (300)",
                FUNCTION.format(19 if IS_CONTROL else 21),
            )
            source.run_command("backup", directory, check=True)
            expected = execute_statements(source, INSERT_ROWS.format(1), QUERY)
        with Cluster(shards=1) as target:
            target.run_command("restore", directory, check=True)
            actual = execute_statements(target, INSERT_ROWS.format(1), QUERY)
            target.run_command("verify", check=True)
    return actual != expected, f"backup and restore exit with 0; before {expected}; after {actual}"


report_verdict(run_trial)
