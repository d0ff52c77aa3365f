"""The rehearsal aborts a copy of an adopted table because its clones of valid dependent objects fail.

--control uses other names, and passes a column to the function instead of the row.
"""

from trial_support import IS_CONTROL, AdoptedCluster, execute_statement, log_message, report_verdict, run_main

ARCHIVE = "old_events" if IS_CONTROL else "events"
ALIAS = "sums" if IS_CONTROL else "daily"
DEPENDENTS = {
    "events": f"CREATE SCHEMA archive; CREATE TABLE archive.{ARCHIVE} (event_id int);"
    f"CREATE POLICY known ON archive.{ARCHIVE} USING (event_id IN (SELECT id FROM public.events))",
    "orders": "CREATE TABLE notes (order_id int);"
    f"CREATE FUNCTION is_visible({'int' if IS_CONTROL else 'notes'}) RETURNS bool LANGUAGE sql AS 'SELECT true';"
    f"CREATE POLICY visible ON notes USING (is_visible({'order_id' if IS_CONTROL else 'notes'})"
    " AND order_id IN (SELECT id FROM orders))",
    "scans": f"CREATE SCHEMA daily; CREATE VIEW daily.total AS SELECT {ALIAS}.total"
    f" FROM (SELECT day, count(*) AS total FROM scans GROUP BY day) {ALIAS} JOIN scans USING (day)",
}


def run_trial():
    with AdoptedCluster(shards=1) as cluster, cluster.open_connection(cluster.get_primary_url(0)) as direct:
        for table, script in DEPENDENTS.items():
            direct.execute(
                f"SET ROLE table_owner; CREATE TABLE {table} (day int, id int, amount int, PRIMARY KEY (day, id))"
                f" PARTITION BY RANGE (day); CREATE TABLE {table}_0 PARTITION OF {table} FOR VALUES FROM (0) TO (1);"
                + script
            )
        cluster.adopt_table("events")
        for table in ("orders", "scans"):
            cluster.run_command("adopt", cluster.work_directory / "shards.txt", table, check=True)
        failed_tables = []
        with cluster.open_connection() as connection:
            for table in DEPENDENTS:
                result = execute_statement(connection, f"ALTER TABLE {table} ALTER amount TYPE bigint")
                log_message(table, result)
                if result != "ALTER TABLE":
                    failed_tables.append(table)
        return report_verdict(bool(failed_tables), f"tables whose copy failed: {failed_tables}")


run_main(run_trial)
