#!/usr/bin/python3
"""clients2-4: shard 0 keeps the value of set_config after SET or RESET has restored the earlier one.

--control uses SET LOCAL instead of set_config.
"""

from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message


def set_local(connection, name, value):
    connection.execute(
        f"SET LOCAL {name} = '{value}'" if IS_CONTROL else f"SELECT set_config('{name}', '{value}', true)"
    )


def store_author(connection):
    connection.execute("SET app.author = 'alice'")
    with connection.transaction():
        set_local(connection, "app.author", "system")
        connection.execute("UPDATE events SET author = current_setting('app.author') WHERE day = 1")
        connection.execute("SET LOCAL app.author = 'alice'")
        connection.execute("UPDATE events SET author = current_setting('app.author')")
    return connection.execute("SELECT author FROM events ORDER BY day").fetchall(), [("alice",)] * 3


def store_time(connection):
    with connection.transaction():
        set_local(connection, "timezone", "Asia/Tokyo")
        connection.execute("SELECT created::date FROM events WHERE day = 2")
        connection.execute("RESET timezone")
        connection.execute("UPDATE events SET created = '2027-01-01 12:00'")
    query = "SELECT to_char(created AT TIME ZONE 'UTC', 'HH24:MI') FROM events ORDER BY day"
    return connection.execute(query).fetchall(), [("12:00",)] * 3


def run_trial():
    with Cluster() as cluster:
        connection = cluster.open_connection()
        create_table(connection, "events", "id int, author text, created timestamptz")
        connection.execute("INSERT INTO events (day, id) VALUES (0, 1), (1, 2), (2, 3)")
        failed_cases = []
        for case in (store_author, store_time):
            actual, expected = case(cluster.open_connection())
            log_message(f"{case.__name__}: expected {expected}, got {actual}")
            if actual != expected:
                failed_cases.append(case.__name__)
    return f"other values were stored in {failed_cases}" if failed_cases else None


exit_with_verdict(run_trial)
