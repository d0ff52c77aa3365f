"""Exercises psycopg 3 against the gateway that the libpq environment variables name."""

from datetime import date
from select import select as wait_for_sockets
import time

import psycopg

DAYS = [date(2027, 1, day) for day in (1, 2, 3)]
INSERT = "INSERT INTO events (day, id) VALUES (%s, %s)"


def count_rows(connection):
    return connection.execute("SELECT count(*) FROM events", binary=True).fetchone()[0]


with psycopg.connect() as connection:
    connection.execute(
        "CREATE TABLE events (day date, id bigint, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
    )
    for day in DAYS:
        connection.execute(
            f"CREATE TABLE events_{day.day} PARTITION OF events"
            f" FOR VALUES FROM ('{day}') TO (date '{day}' + 1)"
        )
    connection.commit()

    cursor = connection.cursor()
    cursor.executemany(INSERT, [(DAYS[index % 3], index) for index in range(300)])
    with cursor.copy("COPY events FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["date", "int8"])
        for index in range(300, 600):
            copy.write_row((DAYS[index % 3], index))
    try:
        with connection.transaction():
            cursor.executemany(INSERT, [(DAYS[1], 1000), (DAYS[2], 1001), (DAYS[0], 0)])
        raise AssertionError("the duplicate key was accepted")
    except psycopg.errors.UniqueViolation:
        pass
    connection.commit()

    with connection.cursor("server_side") as named_cursor:
        named_cursor.execute("SELECT id FROM events WHERE id >= %s ORDER BY id", (50,))
        assert [row[0] for row in named_cursor] == list(range(50, 600))
    connection.commit()

    connection.autocommit = True
    assert count_rows(connection) == 600
    select = "SELECT * FROM events WHERE day = %s AND id = %s"
    assert connection.execute(select, (DAYS[1], 1), prepare=True).fetchall() == [(DAYS[1], 1)]
    connection.execute("ALTER TABLE events ADD weight int DEFAULT 9")
    assert connection.execute(select, (DAYS[1], 1), prepare=True).fetchall() == [(DAYS[1], 1, 9)]
    assert [row[0] for row in cursor.stream("SELECT id FROM events ORDER BY id")] == list(range(600))
    with cursor.copy("COPY events (id) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int8"])
        assert sorted(row[0] for row in copy.rows()) == list(range(600))

# A result that has arrived completely must not remain in libpq's TLS buffer.
for byte_count in range(50_000, 58_000, 1000):
    with psycopg.connect(autocommit=True) as connection:
        libpq = connection.pgconn
        libpq.send_query(b"SELECT repeat('x', n) FROM unnest(ARRAY[%d, 15000]) n" % byte_count)
        time.sleep(0.2)
        while libpq.is_busy() or libpq.get_result():
            if libpq.is_busy():
                assert wait_for_sockets([libpq.socket], [], [], 20)[0], byte_count
                libpq.consume_input()

print("passed")
