#!/usr/bin/python3
"""`adopt` accepts, for an adopted table, a database without Lockstep's state; the agent repeats committed changes there.

Shard 1 is migrated to a new database with pg_dump of the schema public. --control: the dump has all schemas.
"""

import os
import subprocess

from trial_support import IS_CONTROL, AdoptedServers, log_message, report_verdict, wait_until


def replace_database_in_place(cluster):
    """The copy takes the original's name, so its agent reaches it without `adopt`."""
    cluster.create_database(1, "maintenance")
    with cluster.open_connection(cluster.get_database_url(1, "maintenance")) as connection:
        connection.execute("DROP DATABASE postgres WITH (FORCE)")
        connection.execute("ALTER DATABASE migrated RENAME TO postgres")
    cluster.start_command("cluster", "start", "shard-1")

    def read_amount():
        return cluster.execute_on_server(1, "SELECT max(amount) FROM events", "postgres")

    log_file = cluster.directory / "logs/shard-1.log"
    wait_until(lambda: "lacks the schema" in log_file.read_text() or read_amount() != [(100,)], 120, "the agent")
    return read_amount() != [(100,)], f"adopt refuses the copy; under the original's name, amount is {read_amount()}"


def run_trial():
    with AdoptedServers() as cluster:
        for shard_id in range(2):
            cluster.create_table_on_server(shard_id, "events", shard_id)
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        cluster.run_command("alter", "-c", "ALTER TABLE events ALTER amount TYPE bigint USING amount * 100", check=True)
        cluster.run_command("verify", check=True)
        query = "SELECT day, max(amount) FROM events GROUP BY day ORDER BY day"
        expected = cluster.log_statement(query)

        cluster.kill_nodes(["shard-1"])
        cluster.create_database(1, "migrated")
        programs = os.environ["LOCKSTEP_POSTGRES_BIN"]
        selection = [] if IS_CONTROL else ["--table=public.*"]
        dump = subprocess.check_output([f"{programs}/pg_dump", *selection, cluster.get_primary_url(1)])
        subprocess.run(
            [f"{programs}/psql", "-q", "-v", "ON_ERROR_STOP=1", cluster.get_database_url(1, "migrated")],
            input=dump,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        shard_file = cluster.write_shard_file("migrated.txt", [(0, "postgres"), (1, "migrated")])
        adoption = cluster.run_command("adopt", shard_file, "events")
        log_message("adopt: exit", adoption.returncode, adoption.stderr.strip())
        if adoption.returncode == 2 and not IS_CONTROL:
            stored = cluster.execute_on_server(1, "SELECT max(amount) FROM events", "migrated")
            if stored != [(100,)]:
                return True, f"adopt refuses the database, but amount is {stored} there"
            return replace_database_in_place(cluster)
        wait_until(lambda: isinstance(cluster.log_statement(query), list), 60, "shard 1 to serve")
        actual = cluster.log_statement(query)
        verification = cluster.run_command("verify")
        return actual != expected, (
            f"adopt exits with {adoption.returncode}, verify with {verification.returncode};"
            f" (day, amount) was {expected} and is {actual}"
        )


report_verdict(run_trial)
