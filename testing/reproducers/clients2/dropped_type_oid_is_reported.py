#!/usr/bin/python3
"""clients3-4: one outdated prepared statement makes the gateway report a dropped type's OID to all its clients.

--control does not execute the outdated statement after the migration.
"""

import asyncio
import contextlib

import asyncpg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict, log_message

MIGRATION = [
    "ALTER TABLE events ALTER state TYPE text",
    "DROP TYPE state",
    "CREATE TYPE state AS ENUM ('open', 'closed')",
    "ALTER TABLE events ALTER state TYPE state USING state::state",
]
INSERT = "INSERT INTO events VALUES ($1, $2, $3)"


async def count_failed_reads(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TYPE state AS ENUM ('open', 'closed', 'unused')")
    create_table(connection, "events", "id int, state state")
    connection.execute("INSERT INTO events VALUES (0, 1, 'open'), (1, 1, 'open'), (2, 1, 'open')")
    url = cluster.get_login_url("application").split("?")[0]
    old_client = await asyncpg.connect(url, ssl=False)
    await old_client.execute(INSERT, 0, 2, "open")
    for statement in MIGRATION:
        connection.execute(statement)

    def read_type_oids():
        return [connection.execute(f"SELECT state FROM events_{day}").description[0].type_code for day in range(3)]

    log_message("type OIDs by shard after the migration:", read_type_oids())
    if not IS_CONTROL:
        for day in (1, 2):
            with contextlib.suppress(asyncpg.PostgresError):  # PostgreSQL refuses the outdated statement.
                await old_client.execute(INSERT, day, 3, "open")
    await old_client.close()
    log_message("type OIDs by shard after the old client has left:", read_type_oids())
    failure_count = 0
    for day in (0, 1, 2) * 3:
        new_client = await asyncpg.connect(url, ssl=False)
        try:
            await new_client.fetch("SELECT state FROM events WHERE day = $1", day)
        except asyncpg.PostgresError as error:
            log_message(f"new connection, day {day}: {error.sqlstate} {error}")
            failure_count += 1
        await new_client.close()
    return failure_count


def run_trial():
    with Cluster() as cluster:
        failure_count = asyncio.run(count_failed_reads(cluster))
    return f"{failure_count} of 9 reads on new connections failed" if failure_count else None


exit_with_verdict(run_trial)
