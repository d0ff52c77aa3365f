#!/usr/bin/python3
"""gateway3-6: after an ordinary error in its last DDL group, the corrected migration gets 55006 on every run.

Its first group is an idempotent DROP NOT NULL, and its partition overlaps another one. No node fails.
Expected: the run with corrected bounds commits. With --control the first group is SET DEFAULT.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message


def run_migration(cluster, lower_bound):
    try:
        return (
            cluster.open_connection()
            .execute(
                f"BEGIN; ALTER TABLE events ALTER amount {'SET DEFAULT 0' if IS_CONTROL else 'DROP NOT NULL'};"
                f" CREATE TABLE events_3 PARTITION OF events FOR VALUES FROM ({lower_bound}) TO (4);"
                " INSERT INTO versions VALUES (1); COMMIT"
            )
            .connection.info.transaction_status.name
        )
    except psycopg.DatabaseError as error:
        log_message(error.diag.message_primary)
        return error.sqlstate


def run_trial():
    with Cluster() as cluster:
        connection = cluster.open_connection()
        create_table(connection, "events", "id int, amount int NOT NULL")
        connection.execute("CREATE TABLE versions (version int)")
        assert run_migration(cluster, 2) != "IDLE"
        outcomes = [run_migration(cluster, 3)]
        if outcomes != ["IDLE"]:
            outcomes.append(run_migration(cluster, 3))
            return f"the corrected migration got {outcomes}"
    return None


exit_with_verdict(run_trial)
