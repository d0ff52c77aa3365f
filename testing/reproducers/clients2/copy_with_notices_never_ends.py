#!/usr/bin/python3
"""clients2-2: COPY into a table whose row trigger raises a notice deadlocks the agent with PostgreSQL.

The backend and its locks remain after the client has gone. --control raises DEBUG, which is not sent.
"""

import os
import subprocess
import time

from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

ROW_COUNT = 400_000
STALL_TIMEOUT_SECONDS = 15
ACTIVITY_QUERY = "SELECT wait_event FROM lockstep.activity WHERE query ILIKE 'copy%'"


def run_trial():
    with Cluster() as cluster:
        connection = cluster.open_connection()
        create_table(connection, "events", "id int, body text")
        connection.execute(
            "CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN"
            f" RAISE {'DEBUG' if IS_CONTROL else 'NOTICE'} 'inserting %', NEW; RETURN NEW; END$$"
        )
        connection.execute("CREATE TRIGGER log_row BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION log_row()")
        data_file = cluster.work_directory / "events.tsv"
        data_file.write_text("".join(f"1\t{row_id}\tloaded at the depot\n" for row_id in range(ROW_COUNT)))
        client = subprocess.Popen(
            [
                f"{os.environ['LOCKSTEP_POSTGRES_BIN']}/psql",
                "-X",
                cluster.gateway_url,
                "-c",
                f"\\copy events FROM '{data_file}'",
            ],
            stderr=subprocess.DEVNULL,
        )
        cluster.processes.append(client)
        start_time = last_progress_time = time.monotonic()
        while client.poll() is None and time.monotonic() - last_progress_time < STALL_TIMEOUT_SECONDS:
            time.sleep(0.2)
            if ("ClientWrite",) not in connection.execute(ACTIVITY_QUERY).fetchall():
                last_progress_time = time.monotonic()
            if time.monotonic() - start_time > 70:
                raise TimeoutError("the COPY has neither ended nor stalled in 70 s")
        if client.poll() is not None:
            assert connection.execute("SELECT count(*) FROM events").fetchone() == (ROW_COUNT,)
            return None
        client.kill()
        time.sleep(12)
        log_message("12 s after the client's end, the COPY waits for", connection.execute(ACTIVITY_QUERY).fetchall())
        cluster.log_statement("SET lock_timeout = '2s'; INSERT INTO events VALUES (1, 0, 'again')")
        return f"the COPY's backend has waited in ClientWrite for {STALL_TIMEOUT_SECONDS} s"


exit_with_verdict(run_trial)
