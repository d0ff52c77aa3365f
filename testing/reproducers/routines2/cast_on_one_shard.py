#!/usr/bin/python3
"""routines2-3: a cast whose function reads an unpartitioned table exists on shard 0 only; the others convert by I/O.

--control uses a function that reads no table.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict


def run_trial():
    with Cluster() as cluster, cluster.open_connection() as connection:
        connection.execute("CREATE TYPE state AS ENUM ('new')")
        connection.execute("CREATE TABLE labels (state state, label text)")
        connection.execute("INSERT INTO labels VALUES ('new', 'Received')")
        create_table(connection, "events", "id int, state state, label text")
        connection.execute("INSERT INTO events VALUES (0, 1, 'new'), (1, 2, 'new'), (2, 3, 'new')")
        body = "SELECT text 'Received'" if IS_CONTROL else "SELECT label FROM labels WHERE state = $1"
        connection.execute(f"CREATE FUNCTION get_label(state) RETURNS text LANGUAGE sql STABLE AS $$ {body} $$")
        try:
            connection.execute("CREATE CAST (state AS text) WITH FUNCTION get_label(state) AS ASSIGNMENT")
            connection.execute("UPDATE events SET label = state::text")
        except psycopg.errors.FeatureNotSupported as error:
            print("refused:", error)
            return None
        labels = [row[0] for row in connection.execute("SELECT label FROM events ORDER BY day")]
        if labels != ["Received"] * 3:
            return f"one UPDATE stored {labels}; verify exits with {cluster.run_command('verify').returncode}"
    return None


exit_with_verdict(run_trial)
