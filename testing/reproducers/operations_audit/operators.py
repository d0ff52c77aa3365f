"""The changes, drops and notifications of the operations audit."""

import collections
import http.server
import itertools
import json
import random
import threading
import time

import psycopg
from common import BASE_PORT, log_message, wait_until
from record import DEFAULT_NOTE, Row

LOSSY_DDL = "ALTER TABLE {0} ALTER amount TYPE bigint, DROP note"
RETAINED_CHANGES = {
    "lossy-moves": (LOSSY_DDL, "--relocate=always"),
    "lossy": (LOSSY_DDL, "--relocate=never"),
    "hidden": ("ALTER TABLE {0} DROP note", "--strategy=in-place"),
    "added-moves": ("ALTER TABLE {0} ADD extra int DEFAULT 7; CREATE INDEX ON {0} (token)", "--relocate=always"),
}
ORIGINAL_COLUMNS = ["day", "id", "token", "amount", "note"]
RETENTION_SECONDS = 14
NOTIFY_PORT = BASE_PORT + 399


class Receiver(http.server.BaseHTTPRequestHandler):
    """Answers a fifth of the notifications with 503."""

    messages = collections.defaultdict(list)

    def do_POST(self):
        message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_accepted = random.random() > 0.2
        if is_accepted:
            self.messages[message["id"]].append(message)
        self.send_response(200 if is_accepted else 503)
        self.end_headers()

    def log_message(self, *_):
        pass


class Operator:
    def __init__(self, cluster, violations):
        self.cluster, self.violations = cluster, violations
        self.outcomes, self.notified_ids, self.restore_times = {}, [], collections.defaultdict(list)
        self.numbers, self.drop_count = itertools.count(1), 0
        server = http.server.ThreadingHTTPServer(("127.0.0.1", NOTIFY_PORT), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def run_change(self, change_id, *arguments, may_abort=False):
        """Repeats an idempotent command until it has an outcome. Returns whether the change has committed."""
        if arguments[0] in ("alter", "repack", "move"):
            arguments += (f"--id={change_id}", f"--notify=http://127.0.0.1:{NOTIFY_PORT}/")
            self.notified_ids.append(change_id)
        deadline = time.time() + 120
        while (result := self.cluster.run_command(*arguments)).returncode > 1 and time.time() < deadline:
            log_message(change_id, "exit", result.returncode, result.stderr.strip()[-300:])
            time.sleep(2)
        self.outcomes[change_id] = {0: "COMMITTED", 1: "ABORTED"}.get(result.returncode)
        log_message(change_id, self.outcomes[change_id], result.stdout.strip()[-300:] if result.returncode else "")
        if result.returncode > may_abort:
            self.violations.append(
                f"{change_id} exited with {result.returncode}: {result.stdout} {result.stderr[-300:]}"
            )
        return result.returncode == 0

    def run_changes(self, table, kinds, stop_event):
        for kind in itertools.cycle(kinds):
            if stop_event.is_set() or self.violations:
                return
            change_id = f"{table.name}-{next(self.numbers)}-{kind}"
            if kind == "repack":
                self.restore_times[kind].append(time.time() + RETENTION_SECONDS)
                self.run_change(change_id, "repack", table.name, "--max-rows-per-second=400")
            elif kind == "move":
                shard_id = self.query_rows("SELECT shard_id FROM lockstep.partitions WHERE partition_name = 'ledger_0'")
                self.run_change(change_id, "move", "ledger_0", f"--to={(shard_id[0][0] + 1) % 3}")
            elif self.retain_change(change_id, table, kind):
                time.sleep(RETENTION_SECONDS)
                self.restore_times[kind].append(time.time())
                self.run_change(f"{change_id}.revert", "revert", change_id)
                self.check_columns(table, ORIGINAL_COLUMNS, change_id)

    def retain_change(self, change_id, table, kind, *options):
        ddl, option = RETAINED_CHANGES[kind]
        return self.run_change(change_id, "alter", "--retain=1h", option, *options, "-c", ddl.format(table.name))

    def query_rows(self, query, returns_columns=False):
        for attempt in itertools.count():
            try:
                with self.cluster.open_connection() as connection:
                    cursor = connection.execute(query)
                    return cursor.description if returns_columns else cursor.fetchall()
            except psycopg.Error:
                if attempt > 90:
                    raise
                time.sleep(1)

    def check_columns(self, table, expected_names, change_id):
        columns = self.query_rows(f"SELECT * FROM {table.name} LIMIT 0", returns_columns=True)
        if [column.name for column in columns] != expected_names or columns[3].type_code != 1700:
            self.violations.append(f"after the revert of {change_id}, {table.name} has {columns}")

    def execute_until_done(self, statement):
        def execute_statement():
            try:
                with self.cluster.open_connection() as connection:
                    return connection.execute(statement)
            except psycopg.Error as error:
                log_message(statement, "->", error.sqlstate, str(error).partition("\n")[0])

        wait_until(execute_statement, 180, statement, 1)

    def drop_partitions(self, table, stop_event):
        """Creates and fills partitions. Drops every other one: first beside a reader, where it must have no effect."""
        for day in itertools.count(100):
            if stop_event.wait(6):
                return
            name, keys = f"{table.name}_{day}", [(day, row_id) for row_id in range(20)]
            self.execute_until_done(
                f"CREATE TABLE IF NOT EXISTS {name} PARTITION OF {table.name} FOR VALUES FROM ({day}) TO ({day + 1})"
            )
            values = ", ".join(f"({day}, {row_id}, 0, 5)" for _, row_id in keys)
            insert = f"INSERT INTO {table.name} (day, id, token, amount) VALUES {values} ON CONFLICT DO NOTHING"
            table.record_write(
                {key: Row(0, (5,), DEFAULT_NOTE) for key in keys}, lambda: self.execute_until_done(insert) or True
            )
            if day % 2:
                continue

            def drop_partition():
                self.drop_beside_reader(name, len(keys))
                self.execute_until_done(f"DROP TABLE IF EXISTS {name}")
                return True

            table.record_write(dict.fromkeys(keys), drop_partition)
            self.drop_count += 1

    def drop_beside_reader(self, name, expected_count):
        try:
            with self.cluster.open_connection() as reader, self.cluster.open_connection() as connection:
                reader.execute(f"BEGIN; SELECT count(*) FROM {name}")
                time.sleep(0.7)
                try:
                    connection.execute("SET lock_timeout = '700ms'")
                    connection.execute(f"DROP TABLE {name}")
                    reader.execute("COMMIT")
                    log_message(f"DROP TABLE {name} ended before its reader")
                    self.violations.append(f"DROP TABLE {name} did not wait for its reader")
                except psycopg.errors.LockNotAvailable:
                    if reader.execute(f"SELECT count(*) FROM {name}").fetchone()[0] != expected_count:
                        self.violations.append(f"a DROP TABLE {name} that timed out has removed rows")
        except psycopg.Error as error:
            log_message(f"DROP TABLE {name} beside a reader ->", error.sqlstate, str(error).partition("\n")[0])

    def list_notification_problems(self):
        problems = []
        for change_id in self.notified_ids:
            messages = list({message["sequence"]: message for message in Receiver.messages[change_id]}.values())
            sequences, events = [[message[field] for message in messages] for field in ("sequence", "event")]
            final_states = {message["state"] for message in messages} - {"RUNNING"}
            if self.outcomes[change_id] and (
                sequences != sorted(sequences)
                or events[:1] != ["SUBMITTED"]
                or not {"DECIDED", "FINISHED"} <= set(events)
                or final_states != {self.outcomes[change_id]}
            ):
                problems.append(f"{change_id} was notified as {list(zip(sequences, events))} with {final_states}")
        return problems
