#!/usr/bin/python3
"""The bulk-load sequence `ALTER TABLE child SET UNLOGGED; ALTER TABLE parent SET UNLOGGED` fails.

Expected: both statements succeed, as in PostgreSQL and release 0.2.0.
Actual: the first table is made logged again, so the second statement gets 42P16. --control has no foreign key.
"""

from backup_trial import IS_CONTROL, Cluster, execute_statements, report_verdict


def run_trial():
    with Cluster(shards=1) as cluster:
        statements = [
            "CREATE TABLE orders (id int PRIMARY KEY)",
            f"CREATE TABLE order_items (order_id int {'' if IS_CONTROL else 'REFERENCES orders'})",
            "ALTER TABLE order_items SET UNLOGGED",
        ]
        execute_statements(cluster, statements)
        result = cluster.log_statement("ALTER TABLE orders SET UNLOGGED")
        return result != "ALTER TABLE", f"ALTER TABLE orders SET UNLOGGED returns {result}"


report_verdict(run_trial)
