#!/usr/bin/python3
"""After new passwords on an adopted server and a repeated `adopt`, the running agents keep the old ones.

This is the procedure that `cluster rotate-password postgres` prints. --control: the agents restart afterwards.
"""

import time

from trial_support import IS_CONTROL, AdoptedServers, execute_statements, log_message, report_verdict


def run_trial():
    with AdoptedServers() as cluster:
        for shard_id in range(2):
            cluster.create_table_on_server(shard_id, "events", shard_id)
            (cluster.work_directory / f"server-{shard_id}/pg_hba.conf").write_text(
                "host all postgres 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"
            )
            execute_statements(cluster, "SELECT pg_reload_conf()", url=cluster.get_primary_url(shard_id))
        cluster.start_lockstep()
        cluster.run_command("adopt", cluster.shard_file, "events", check=True)
        cluster.log_statement("SELECT count(*) FROM events")
        log_message(cluster.run_command("cluster", "rotate-password", "postgres").stderr.strip())
        for shard_id in range(2):
            execute_statements(
                cluster,
                "ALTER ROLE agent PASSWORD 'c'",
                "ALTER ROLE app PASSWORD 'd'",
                url=cluster.get_primary_url(shard_id),
            )
        cluster.shard_file.write_text(
            cluster.shard_file.read_text().replace("agent:a", "agent:c").replace("password=b", "password=d")
        )
        if IS_CONTROL:
            cluster.kill_nodes(["shard-0", "shard-1"])
        adoption = cluster.start_command("adopt", cluster.shard_file, "events")
        time.sleep(15)
        log_message("adopt: exit", adoption.poll())
        # Eight open transactions need more connections than the pools have opened so far.
        connections, errors = [cluster.open_connection() for _ in range(8)], []
        for row_id, connection in enumerate(connections):
            try:
                connection.execute("BEGIN")
                connection.execute(f"UPDATE events SET amount = 2 WHERE day = 1 AND id = {row_id + 1}")
            except Exception as error:
                errors.append(str(error)[:200])
                break
        for connection in connections:
            connection.close()
        if errors:
            return True, f"15 s after the repeated adopt (exit {adoption.poll()}), a write fails: {errors[0]}"
        change = cluster.run_command("alter", "-c", "ALTER TABLE events ADD note text")
        return change.returncode != 0, f"alter exits with {change.returncode}: {change.stderr[-200:]}"


report_verdict(run_trial)
