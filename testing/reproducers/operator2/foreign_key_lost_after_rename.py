#!/usr/bin/python3
"""A copy of the adopted table events commits, and an open write transaction delays its cleanup.

The next migration step renames the referenced lookup table on the server.
Expected: events keeps its foreign key. Actual: the cleanup discards its stored statement, so the parent has no
key, and a new partition accepts orphan rows. --control waits for the cleanup before the rename.
"""

from trial_support import IS_CONTROL, AdoptedServers, log_message, report_verdict, wait_until

QUERY_TYPE = (
    "SELECT atttypid::regtype::text FROM pg_attribute WHERE (attrelid, attname) = ('events'::regclass, 'amount')"
)


def wait_for_cleanup(cluster):
    query = "SELECT nspname FROM pg_namespace WHERE nspname ~ '^lockstep_t[0-9]'"
    wait_until(lambda: not cluster.execute_on_server(0, query), 60, "the cleanup")


def run_trial():
    with AdoptedServers(shards=1) as cluster:
        cluster.create_table_on_server(0, "events", 0, row_count=50_000)
        cluster.execute_on_server(
            0,
            "CREATE TABLE clients (id int PRIMARY KEY); INSERT INTO clients VALUES (1);"
            "ALTER TABLE events ADD client_id int DEFAULT 1 REFERENCES clients ON DELETE CASCADE",
        )
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        copy = cluster.start_command("alter", "-c", "ALTER TABLE events ALTER amount TYPE bigint")
        with cluster.open_connection(cluster.get_primary_url(0, "app")) as application:
            wait_until(lambda: application.execute(QUERY_TYPE).fetchone() == ("bigint",), 90, "the swap", 0.001)
            application.execute("BEGIN; UPDATE events SET amount = 2 WHERE id = 1")
            log_message("the copy:", copy.communicate()[0].strip())
            if IS_CONTROL:
                application.execute("COMMIT")
                wait_for_cleanup(cluster)
            cluster.execute_on_server(0, "ALTER TABLE clients RENAME TO customers")
            application.execute("COMMIT")
        wait_for_cleanup(cluster)
        cluster.log_statement("CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)")
        reply = cluster.log_statement("INSERT INTO events (day, id, client_id) VALUES (1, 1, 999)")
        verification = cluster.run_command("verify")
        return (
            "23503" not in reply,
            f"the INSERT of an orphan row got {reply}; verify exits with {verification.returncode}",
        )


report_verdict(run_trial)
