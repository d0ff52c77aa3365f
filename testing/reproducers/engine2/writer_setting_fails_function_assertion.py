#!/usr/bin/python3
"""A client with quote_all_identifiers = on writes while a copy converts a column with a user-defined function.

Expected: its writes succeed. Actual: from Prepare to the swap they get 22P02, "function ... was replaced".

--control leaves the setting off.
"""

from trial_support import IS_CONTROL, Cluster, execute_statement, run_main


def find_violations():
    with Cluster(shards=2) as cluster, cluster.open_connection() as writer:
        cluster.create_table("events", partition_count=2)
        writer.execute("CREATE FUNCTION to_cents(x int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT x * 100'")
        writer.execute(f"SET quote_all_identifiers = {'off' if IS_CONTROL else 'on'}")
        cluster.submit_change(
            "change", "ALTER TABLE events ALTER amount TYPE bigint USING to_cents(amount)", "--postpone"
        )
        cluster.wait_until_ready("change")
        # A lock on the audit log of shard 1 delays its vote, as a slow shard would.
        blocker = cluster.open_connection(cluster.get_primary_url(1))
        blocker.execute("BEGIN; LOCK TABLE lockstep.step_audit IN SHARE MODE")
        cluster.run_command("cutover", "change", check=True)
        results = set()
        for _ in range(30):
            results.add(execute_statement(writer, "UPDATE events SET body = 'new' WHERE day = 0 AND id = 0"))
            writer.execute("SELECT pg_sleep(0.1)")
        blocker.close()
        cluster.run_command("wait", "change", check=True)
        return sorted(result for result in results if result.startswith("ERROR 22P02"))


run_main(find_violations)
