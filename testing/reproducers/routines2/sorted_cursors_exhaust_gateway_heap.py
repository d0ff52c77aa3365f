#!/usr/bin/python3
"""routines2-7: idle sorted cursors over wide rows end the gateway, because each keeps one unreserved row per shard.

--control omits ORDER BY.
"""

import contextlib

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict

CURSOR_COUNT = 95
ROW_BYTES = 4 << 20


def run_trial():
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        with cluster.open_connection() as connection:
            create_table(connection, "documents", "id int, body text")
            connection.execute(
                f"INSERT INTO documents SELECT id % 3, id, repeat('x', {ROW_BYTES}) FROM generate_series(1, 6) id"
            )
        url = cluster.get_login_url("reader")
        query = "SELECT * FROM documents" + ("" if IS_CONTROL else " ORDER BY id")
        connection = stack.enter_context(contextlib.closing(cluster.open_connection(url)))
        connection.execute("BEGIN")
        for index in range(CURSOR_COUNT):
            try:
                connection.execute(f"DECLARE cursor_{index} CURSOR FOR {query}")
                connection.execute(f"MOVE 1 FROM cursor_{index}")
            except psycopg.Error as error:
                print(f"cursor {index}: {error.sqlstate} {str(error)[:100]}")
                if error.sqlstate in ("53200", "54000"):
                    return None
                if "OutOfMemoryError" not in (cluster.directory / "logs/gateway-0.log").read_text():
                    raise
                return f"the gateway ended with an OutOfMemoryError at cursor {index + 1}"
    return None


exit_with_verdict(run_trial)
