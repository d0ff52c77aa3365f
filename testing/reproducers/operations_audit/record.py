"""The clients of the operations audit, their record, and the check of a snapshot against it."""

import collections
import datetime
import itertools
import math
import random
import re
import threading
import time
from dataclasses import dataclass
from typing import NamedTuple

import psycopg

RANGE_SECONDS = 6
KEPT_RANGE_COUNT = 3
DAY_COUNT = 6
INITIAL_ROW_COUNT = 9000
CLIENT_COUNT = 3
GROUP_COUNT = 60
DEFAULT_NOTE = "default"
TOKENS = itertools.count(1)


class Row(NamedTuple):
    token: int
    amounts: tuple  # A write of unknown outcome can have stored either schema's value.
    note: str


@dataclass
class Version:
    """One write of a key. end_time is infinite until it is acknowledged; row is None for a delete."""

    start_time: float
    end_time: float
    row: Row | None


class Snapshot(NamedTuple):
    label: str
    start_time: float
    end_time: float
    rows: list  # (day, id, token, amount, note); amount is an int, or note None, under a lossy schema.


def read_snapshot(connection, table, label, source=None):
    start_time = time.time()
    cursor = connection.execute(f"SELECT * FROM {source or table.name}", prepare=False)
    names = [column.name for column in cursor.description]
    rows = [table.convert_row(dict(zip(names, values))) for values in cursor.fetchall()]
    return Snapshot(label, start_time, time.time(), rows)


class TableRecord:
    """Each key has one writer, which abandons it after a write of unknown outcome."""

    def __init__(self, name, has_policy):
        self.name, self.has_policy = name, has_policy
        self.versions = collections.defaultdict(list)
        self.snapshots, self.latencies, self.errors = [], [], []
        self.ids = itertools.count(INITIAL_ROW_COUNT)

    def format_day(self, day):
        return datetime.datetime.fromtimestamp(day, datetime.timezone.utc) if self.has_policy else day

    def convert_row(self, values):
        day = int(values["day"].timestamp()) if self.has_policy else values["day"]
        amount = values["amount"] if isinstance(values["amount"], int) else float(values["amount"])
        return day, values["id"], values["token"], amount, values.get("note")

    def create_table(self, cluster):
        with cluster.open_connection() as connection:
            connection.execute(
                f"CREATE TABLE {self.name} (day {'timestamptz' if self.has_policy else 'int'}, id bigint, token bigint,"
                f" amount numeric, note text DEFAULT '{DEFAULT_NOTE}', PRIMARY KEY (day, id)) PARTITION BY RANGE (day)"
            )
            if self.has_policy:
                return
            cluster.create_partitions(self.name, range(DAY_COUNT))
            keys = [(row_id % DAY_COUNT, row_id) for row_id in range(INITIAL_ROW_COUNT)]
            keys += [(day, -group) for day in range(DAY_COUNT) for group in range(1, GROUP_COUNT + 1)]
            with connection.cursor().copy(f"COPY {self.name} FROM STDIN") as copy:
                for day, row_id in keys:
                    copy.write_row((day, row_id, 0, abs(row_id) + 0.25, f"note {row_id}"))
                    self.versions[day, row_id].append(Version(0, 0, Row(0, (abs(row_id) + 0.25,), f"note {row_id}")))

    def get_row(self, key):
        return self.versions[key][-1].row

    def record_write(self, rows_by_key, send_write):
        """Returns "ok", "failed" or "unknown". send_write returns whether it has modified the rows."""
        start_time = time.time()
        try:
            outcome = "ok" if send_write() else "failed"
        except psycopg.Error as error:
            outcome = "unknown" if error.sqlstate in (None, "40003") or error.sqlstate[:2] in ("08", "57") else "failed"
            self.record_error(start_time, error)
        self.latencies.append((start_time, time.time() - start_time))
        if outcome != "failed":
            for key, row in rows_by_key.items():
                self.versions[key].append(Version(start_time, time.time() if outcome == "ok" else math.inf, row))
        return outcome

    def record_error(self, start_time, error):
        message = re.sub(r"\d+", "N", str(error).partition("\n")[0])[:130]
        self.errors.append((start_time, time.time(), error.sqlstate or "none", message))

    def check_snapshot(self, snapshot, selected_days=None, includes_archive=False):
        """Returns the differences between snapshot and every state of the record during it."""
        actual_rows = {row[:2]: row[2:] for row in snapshot.rows}
        problems = [f"{key} was never written" for key in actual_rows if key not in self.versions]
        if len(actual_rows) != len(snapshot.rows):
            problems.append("a key is duplicated")
        if len({type(row[3]) for row in snapshot.rows}) > 1 and not includes_archive:
            problems.append("the rows have two schemas")
        first_day = -math.inf
        if self.has_policy and not includes_archive:  # Whole expired ranges can be absent.
            oldest_day = min([row[0] for row in snapshot.rows] + [snapshot.end_time - KEPT_RANGE_COUNT * RANGE_SECONDS])
            first_day = oldest_day // RANGE_SECONDS * RANGE_SECONDS
        for key, versions in self.versions.items():
            if key[0] < first_day or (selected_days is not None and key[0] not in selected_days):
                continue
            candidates = [None]
            for version in versions:
                if version.end_time < snapshot.start_time:
                    candidates = [version.row]
                elif version.start_time <= snapshot.end_time:
                    candidates.append(version.row)
            if not any(self.matches_row(actual_rows.get(key), row) for row in candidates):
                problems.append(f"{key} is {actual_rows.get(key)}; expected one of {candidates}")
        tokens_by_group = collections.defaultdict(set)
        for _, row_id, token, *_ in snapshot.rows:
            if row_id < 0:
                tokens_by_group[row_id].add(token)
        problems += [f"group {group} has {tokens}" for group, tokens in tokens_by_group.items() if len(tokens) > 1]
        return problems

    def matches_row(self, actual, expected):
        if actual is None or expected is None:
            return actual is None and expected is None
        token, amount, note = actual
        return (
            token == expected.token
            and (amount in expected.amounts or (isinstance(amount, int) and amount == round(expected.amounts[0])))
            and note in (None, expected.note)
        )


class Client:
    """Sends random writes to the keys that it owns, the newest ones most often."""

    def __init__(self, cluster, table, client_index, seed):
        self.cluster, self.table, self.connection = cluster, table, None
        self.random = random.Random(f"{seed} {table.name} {client_index}")
        own_keys = [key for key in table.versions if key[1] // DAY_COUNT % CLIENT_COUNT == client_index]
        self.keys = [key for key in own_keys if key[1] >= 0]
        self.groups = sorted({key[1] for key in own_keys if key[1] < 0})

    def repeat_step(self, run_step, interval_seconds, stop_event):
        while not stop_event.wait(interval_seconds):
            start_time = time.time()
            try:
                if self.connection is None or self.connection.closed:
                    self.connection = self.cluster.open_connection()
                    self.connection.prepare_threshold = None  # The result types change with the schema.
                run_step()
            except psycopg.Error as error:
                self.table.record_error(start_time, error)
                time.sleep(0.3)

    def scan_table(self):
        snapshot = read_snapshot(self.connection, self.table, "scan")
        self.table.snapshots.append(snapshot)
        self.table.latencies.append((snapshot.start_time, snapshot.end_time - snapshot.start_time))

    def send_write(self):
        choice, token = self.random.random(), next(TOKENS)
        if choice < 0.35 or not self.keys:
            self.insert_row(token)
        elif choice < 0.5 and self.groups:
            self.update_group(token)
        else:
            key = self.keys.pop(-1 - int(len(self.keys) * self.random.random() ** 3))
            if self.table.has_policy and key[0] < time.time() - 60:
                return
            row = self.table.get_row(key)
            condition = f"WHERE day = '{self.table.format_day(key[0])}' AND id = {key[1]}"
            if choice < 0.6:
                statement, row = f"DELETE FROM {self.table.name} {condition}", None
            elif choice < 0.8:
                statement, row = f"UPDATE {self.table.name} SET token = {token} {condition}", row._replace(token=token)
            else:
                statement = f"UPDATE {self.table.name} SET token = {token}, amount = {token}.25 {condition}"
                row = row._replace(token=token, amounts=(token + 0.25, token))
            self.write_row(key, row, statement)

    def insert_row(self, token):
        day = self.random.randrange(DAY_COUNT)
        if self.table.has_policy:  # Late rows reach the range that is being archived.
            day = int(time.time() - self.random.choice((0, 1)) * self.random.random() * RANGE_SECONDS * 6)
        key = day, next(self.table.ids)
        self.write_row(
            key,
            Row(token, (token + 0.25, token), DEFAULT_NOTE),
            f"INSERT INTO {self.table.name} (day, id, token, amount)"
            f" VALUES ('{self.table.format_day(day)}', {key[1]}, {token}, {token}.25)",
        )

    def write_row(self, key, row, statement):
        rows_by_key = {key: row}

        def send_statement():
            try:
                result = self.connection.execute(f"{statement} RETURNING amount").fetchone()
            except psycopg.errors.ObjectNotInPrerequisiteState:
                if key[0] // RANGE_SECONDS >= time.time() // RANGE_SECONDS - KEPT_RANGE_COUNT:
                    self.table.errors.append((time.time(), time.time(), "closed", f"{key} is in a kept range"))
                raise
            if result is None and not self.table.has_policy:
                self.table.errors.append((time.time(), time.time(), "lost", f"{statement} found no row"))
            if result and row and len(row.amounts) > 1:
                rows_by_key[key] = row._replace(amounts=(float(result[0]),))
            return result is not None

        outcome = self.table.record_write(rows_by_key, send_statement)
        if outcome != "unknown" and key in self.table.versions and self.table.get_row(key):
            self.keys.append(key)

    def update_group(self, token):
        group = self.random.choice(self.groups)
        keys = [(day, group) for day in range(DAY_COUNT)]
        statement = f"UPDATE {self.table.name} SET token = {token} WHERE id = {group} AND day < {DAY_COUNT}"
        rows_by_key = {key: self.table.get_row(key)._replace(token=token) for key in keys}
        if self.table.record_write(rows_by_key, lambda: self.connection.execute(statement)) == "unknown":
            self.groups.remove(group)


def start_clients(cluster, tables, seed, stop_event):
    """Returns the threads of the writers and of one reader per table."""
    threads = []
    for table in tables:
        clients = [Client(cluster, table, index, seed) for index in range(CLIENT_COUNT + 1)]
        steps = [(client, client.send_write, 0.02) for client in clients[:-1]]
        for client, *arguments in steps + [(clients[-1], clients[-1].scan_table, 3)]:
            threads.append(threading.Thread(target=client.repeat_step, args=[*arguments, stop_event], daemon=True))
    for thread in threads:
        thread.start()
    return threads
