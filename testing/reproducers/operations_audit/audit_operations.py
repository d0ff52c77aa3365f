#!/usr/bin/python3
"""Records clients through reverts, repacks, moves, drops, a partition policy and faults. See docs/audit.md."""

import argparse
import collections
import contextlib
import datetime
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

import psycopg
from common import BASE_PORT, Cluster, log_message, wait_until
from faults import DISK_NODE, FaultInjector
from operators import ORIGINAL_COLUMNS, Operator, Receiver
from record import KEPT_RANGE_COUNT, RANGE_SECONDS, Snapshot, TableRecord, read_snapshot, start_clients

TRANSIENT_STATES = {"40001", "40003", "53300", "none"}
DISK_FULL_STATES = {"53100"}
POLICY_STATES = {"55000", "23514"}
POLICY_OPTIONS = f"--interval={RANGE_SECONDS}s", "--premake=4", f"--keep-partitions={KEPT_RANGE_COUNT}"


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat().replace("+00:00", "Z")


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def read_compressed_text(path):
    return subprocess.check_output(["zstd", "-dc", path], text=True)


class Audit:
    def __init__(self, cluster, injector, arguments):
        self.cluster, self.injector, self.arguments, self.violations = cluster, injector, arguments, []
        self.repository, self.archive = injector.storage / "repository", injector.storage / "archive"
        self.ledger, self.events = self.tables = TableRecord("ledger", False), TableRecord("events", True)
        self.operator = Operator(cluster, self.violations)
        self.restored_snapshots = []

    def record_history(self):
        for table in self.tables:
            table.create_table(self.cluster)
        self.cluster.run_command("repository", "init", self.repository, check=True)
        wait_until(lambda: not self.cluster.run_command("repository", "backup").returncode, 120, "the base backups")
        self.cluster.run_command("partitions", "events", *POLICY_OPTIONS, f"--archive={self.archive}", check=True)
        stop_event = threading.Event()
        threads = start_clients(self.cluster, self.tables, self.arguments.seed, stop_event)
        self.check_drop_delays()
        self.run_changes_under_faults()
        self.retain_on_full_disk()
        self.restore_partitions()
        stop_event.set()
        for thread in threads:
            thread.join()

    def check_drop_delays(self):
        """Without faults, drops wait for an idle reader and a backup. The other table's latency is the control."""
        time.sleep(KEPT_RANGE_COUNT * RANGE_SECONDS)
        start_time = time.time()
        with contextlib.suppress(psycopg.Error), self.cluster.open_connection() as reader:
            reader.execute("BEGIN; SELECT count(*) FROM events")
            time.sleep(2 * RANGE_SECONDS)
        self.cluster.run_command("backup", self.cluster.work_directory / "backup", check=True)
        time.sleep(2 * RANGE_SECONDS)
        control, latency = (
            max(seconds for start, seconds in table.latencies if start > start_time) for table in self.tables
        )
        drop_count = len(list(self.archive.glob("partitions/*")))
        log_message(f"{drop_count} ranges archived; maximum latency {latency:.2f} s, other table {control:.2f} s")
        if latency > control + 1 or not drop_count:
            self.violations.append(f"{drop_count} drops delayed a statement by {latency - control:.2f} s")

    def run_changes_under_faults(self):
        stop_event = threading.Event()
        self.fault_start_time = time.time()
        with ThreadPoolExecutor() as executor:
            tasks = [
                executor.submit(self.injector.inject_faults, stop_event),
                executor.submit(self.operator.drop_partitions, self.ledger, stop_event),
                executor.submit(
                    self.operator.run_changes,
                    self.ledger,
                    ["lossy-moves", "repack", "hidden", "move", "added-moves", "lossy"],
                    stop_event,
                ),
                executor.submit(self.change_events, stop_event),
            ]
            try:
                time.sleep(self.arguments.seconds)
            finally:
                stop_event.set()
            for task in tasks:
                task.result()

    def change_events(self, stop_event):
        opening_time = (time.time() + 75) // 60 * 60
        window = "-".join(format_time(seconds)[11:16] for seconds in (opening_time, opening_time + 3600))
        if self.operator.retain_change("window", self.events, "lossy-moves", f"--window={window}"):
            self.operator.run_change("window.revert", "revert", "window")
        self.opening_time = opening_time
        self.operator.run_changes(self.events, ["repack", "hidden", "lossy-moves", "added-moves", "lossy"], stop_event)

    def retain_on_full_disk(self):
        """The retention can end instead of being reverted. No write may be lost either way."""
        self.cluster.wait_until_healthy()
        if self.operator.retain_change("full-disk", self.ledger, "lossy-moves"):
            with self.injector.apply_fault("full", DISK_NODE):
                time.sleep(15)
            if self.operator.run_change("full-disk.revert", "revert", "full-disk", may_abort=True):
                self.operator.check_columns(self.ledger, ORIGINAL_COLUMNS, "full-disk")
        self.cluster.wait_until_healthy()

    def run_restore(self, cluster, requested_time, *options):
        """Returns the time of the restored point, or None in a gap."""
        result = cluster.run_command(
            "restore", self.repository, "--json", f"--to-time={format_time(requested_time)}", *options
        )
        log_message("restore", format_time(requested_time), *options, "exit", result.returncode)
        if result.returncode:
            log_message(result.stderr.strip()[-400:])
            if "gap" not in result.stderr:
                self.violations.append(f"restore {options} failed: {result.stderr[-400:]}")
            return None
        point_time = parse_time(json.loads(result.stdout)["time"])
        if point_time > requested_time:
            self.violations.append(f"restore used {point_time}, which is after {requested_time}")
        return point_time

    def record_restored_rows(self, cluster, table, label, point_time, source=None, selected_days=None):
        with cluster.open_connection() as connection:
            snapshot = read_snapshot(connection, table, label, source)
        snapshot = snapshot._replace(start_time=point_time, end_time=point_time + 0.001)
        self.restored_snapshots.append((table, snapshot, selected_days))

    def list_restore_times(self, kinds):
        return [(kind, times[0]) for kind in kinds if (times := self.operator.restore_times[kind])]

    def restore_partitions(self):
        """Concurrently, into the running source."""

        def restore_partition(day, kind, requested_time):
            options = f"--partition=ledger_{day}", f"--into=restored_{day}"
            if point_time := self.run_restore(self.cluster, requested_time, *options):
                label = f"ledger_{day} restored during {kind}"
                self.record_restored_rows(self.cluster, self.ledger, label, point_time, f"restored_{day}", {day})

        with ThreadPoolExecutor() as executor:
            times = self.list_restore_times(["lossy-moves", "repack", "hidden", "added-moves"])
            for task in [executor.submit(restore_partition, day, *entry) for day, entry in enumerate(times)]:
                task.result()

    def restore_cluster(self, index, kind, requested_time):
        target = Cluster()
        target.options = ("--base-port", BASE_PORT + 400 + 100 * index, *target.options[2:])
        with target:
            if point_time := self.run_restore(target, requested_time):
                for table in self.tables:
                    self.record_restored_rows(target, table, f"cluster restored during {kind}", point_time)
                self.verify_cluster(target)
                for statement in ("UPDATE events SET token = 0", "UPDATE ledger SET token = 0"):
                    if not target.log_statement(statement).startswith("UPDATE"):
                        self.violations.append(f"{statement} failed in the cluster restored during {kind}")
                result = target.run_command(
                    "alter", "-c", "ALTER TABLE ledger ADD later int; ALTER TABLE events ADD later int"
                )
                if result.returncode:
                    self.violations.append(f"the cluster restored during {kind} cannot change: {result.stderr[-300:]}")

    def verify_cluster(self, cluster):
        deadline = time.time() + 60
        while (result := cluster.run_command("verify")).returncode and time.time() < deadline:
            time.sleep(2)
        if result.returncode:
            self.violations.append(f"verify failed: {result.stdout[-1500:]} {result.stderr[-300:]}")

    def read_archive(self, live_names):
        """Reads the exports that preceded each drop, by the documented format."""
        rows, range_count = [], 0
        for directory in self.archive.glob("partitions/*"):
            manifests = [json.loads(read_compressed_text(path)) for path in directory.glob("*.json.zst")]
            if directory.name in live_names or not manifests:
                continue
            manifest = max(manifests, key=lambda entry: (entry["source"]["expiryId"], entry["source"]["schemaVersion"]))
            types = {column["name"]: column["type"] for column in manifest["source"]["columns"]}
            range_count += 1
            for line in read_compressed_text(self.archive / (manifest["rowsKey"] + ".zst")).splitlines():
                values = dict(zip(types, line.split("\t"), strict=True))
                amount = (float if types["amount"] == "numeric" else int)(values["amount"])
                day = int(parse_time(values["day"]))
                rows.append((day, int(values["id"]), int(values["token"]), amount, values.get("note")))
        log_message(f"the archive has {len(rows)} rows of {range_count} ranges")
        return rows

    def read_final_state(self):
        def list_ranges():
            query = "SELECT partition_name FROM lockstep.partitions WHERE table_name = 'events' ORDER BY 1"
            return [row[0] for row in self.operator.query_rows(query)]

        def has_expected_ranges():
            first_start = (time.time() // RANGE_SECONDS - KEPT_RANGE_COUNT) * RANGE_SECONDS
            starts = [first_start + index * RANGE_SECONDS for index in range(KEPT_RANGE_COUNT + 5)]
            return list_ranges() == [time.strftime("events_p%Y%m%d_%H%M%S", time.gmtime(start)) for start in starts]

        try:
            wait_until(has_expected_ranges, 90, "the policy's ranges")
        except TimeoutError:
            self.violations.append(f"the policy ends with {list_ranges()}")
            self.cluster.log_command("partitions", "events")
        self.cluster.run_command("partitions", "events", "--off", check=True)
        self.verify_cluster(self.cluster)
        with self.cluster.open_connection() as connection:
            self.ledger.snapshots.append(read_snapshot(connection, self.ledger, "final state"))
            rows = read_snapshot(connection, self.events, "").rows + self.read_archive(list_ranges())
        self.archive_snapshot = Snapshot("table and archive", time.time(), time.time(), rows)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not self.operator.list_notification_problems(), 70, "the notifications")

    def check_record(self):
        checks = [(table, snapshot, None) for table in self.tables for snapshot in table.snapshots]
        checks += self.restored_snapshots + [(self.events, self.archive_snapshot, None)]
        for table, snapshot, selected_days in checks:
            if problems := table.check_snapshot(snapshot, selected_days, snapshot is self.archive_snapshot):
                self.violations.append(
                    f"{table.name}, {snapshot.label} at {format_time(snapshot.start_time)}:"
                    f" {len(problems)} differences, such as {problems[:3]}"
                )
        if not self.ledger.check_snapshot(self.ledger.snapshots[0]._replace(start_time=time.time())):
            self.violations.append("the check accepts an outdated snapshot")
        if len(self.restored_snapshots) < 4:
            self.violations.append(f"only {len(self.restored_snapshots)} restored tables were checked")
        self.violations += self.operator.list_notification_problems()
        for message in Receiver.messages["window"]:
            if message["event"] in ("VOTE_OPENED", "DECIDED") and parse_time(message["time"]) < self.opening_time:
                self.violations.append(f"outside the window: {message}")
        for table in self.tables:
            self.check_errors(table)
        log_message(
            f"{sum(len(table.latencies) for table in self.tables)} operations, {len(checks)} snapshots,"
            f" {len(self.restored_snapshots)} of them restored, {self.operator.drop_count} manual drops;"
            f" changes {dict(collections.Counter(self.operator.outcomes.values()))};"
            f" faults {dict(collections.Counter(name for *_, name in self.injector.intervals))}"
        )

    def check_errors(self, table):
        counts = collections.Counter(
            (sqlstate, "during a fault" if self.injector.overlaps_fault(start, end) else "without a fault", message)
            for start, end, sqlstate, message in table.errors
        )
        expected_states = TRANSIENT_STATES | DISK_FULL_STATES | (POLICY_STATES if table.has_policy else set())
        for (sqlstate, period, message), count in sorted(counts.items()):
            log_message(f"{table.name}: {count} x {sqlstate} {period}: {message}")
            if sqlstate not in expected_states:
                self.violations.append(f"{table.name}: {count} clients got {sqlstate}: {message}")


def run_audit():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=180, help="the duration of the random faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", type=Path, help="a directory that receives the logs of the nodes")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as exit_stack:
        directory = Path(exit_stack.enter_context(tempfile.TemporaryDirectory()))
        directory.chmod(0o755)
        with Cluster(replicas=3, metadata=3, coordinators=2) as cluster:
            try:
                audit = Audit(cluster, FaultInjector(cluster, exit_stack, directory, arguments.seed), arguments)
                audit.record_history()
                audit.read_final_state()
            finally:
                if arguments.logs:
                    shutil.copytree(cluster.directory / "logs", arguments.logs, dirs_exist_ok=True)
        with ThreadPoolExecutor() as executor:
            times = audit.list_restore_times(["lossy-moves", "repack", "hidden"])
            for task in [executor.submit(audit.restore_cluster, index, *entry) for index, entry in enumerate(times)]:
                task.result()
    audit.check_record()
    for violation in audit.violations:
        print("VIOLATION", violation)
    log_message(f"{len(audit.violations)} violations")
    return 1 if audit.violations else 0


if __name__ == "__main__":
    sys.exit(run_audit())
