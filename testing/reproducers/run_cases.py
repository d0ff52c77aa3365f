#!/usr/bin/python3
"""Runs the cases of cases.txt concurrently, and exits with 1 unless each has the result that its state requires."""

import argparse
import collections
import json
import math
import os
import queue
import re
import shlex
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True
from supervise_case import LEAK_PREFIX  # noqa: E402

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
DURATION_FILE_NAME = "durations.json"
PORTS_PER_JOB = 400
TIMEOUT_SECONDS = 900
SKIPPED_EXIT_CODE = 77
MIN_IDLE_FRACTION = 0.2
IDLE_SAMPLE_SECONDS = 4
PROCESSORS_PER_START = 3
# Like those of the Java tests, the clusters are too short-lived for the optimizing compiler.
DEFAULT_ENVIRONMENT = {
    "LOCKSTEP": str(ROOT_DIRECTORY / "bin/lockstep"),
    "LOCKSTEP_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1",
}
ACCEPTED_RESULTS = {"fixed": {"correct"}, "open": {"bug"}, "racing": {"correct", "bug"}}


@dataclass(frozen=True)
class Case:
    state: str
    bug_id: str
    command: list[str]


def read_cases(case_file: Path) -> list[Case]:
    cases = []
    for line_number, line in enumerate(case_file.read_text().splitlines(), 1):
        if words := shlex.split(line, comments=True):
            if len(words) < 3 or words[0] not in ACCEPTED_RESULTS:
                sys.exit(f"{case_file}:{line_number}: expected one of {list(ACCEPTED_RESULTS)}, an id and a script")
            cases.append(Case(words[0], words[1], words[2:]))
    return cases


def sort_longest_first(cases: list[Case]) -> list[Case]:
    """Orders cases by the seconds in the duration file. Those that it lacks come first."""
    durations = json.loads((SCRIPT_DIRECTORY / DURATION_FILE_NAME).read_text())
    return sorted(cases, key=lambda case: -durations.get(shlex.join(case.command), math.inf))


def classify_result(exit_code: int, output: str) -> str:
    """Python also exits with 1 after an uncaught exception, so a bug requires its verdict line."""
    if exit_code == 1 and re.search(r"^(\d\d:\d\d:\d\d )?BUG\b", output, re.MULTILINE):
        return "bug"
    return {0: "correct", SKIPPED_EXIT_CODE: "skipped"}.get(exit_code, "error")


def run_case(case: Case, base_port: int, log_directory: Path, durations: dict[str, int]) -> str:
    """Prints the result of case, adds its seconds to durations, and returns "passed", "failed" or "skipped"."""
    log_file = log_directory / (re.sub(r"\W+", "-", " ".join([case.bug_id, *case.command])) + ".log")
    start_time = time.monotonic()
    with log_file.open("w") as log:
        exit_code = subprocess.call(
            [sys.executable, SCRIPT_DIRECTORY / "supervise_case.py"]
            + ["timeout", str(TIMEOUT_SECONDS), sys.executable, "-B", SCRIPT_DIRECTORY / case.command[0]]
            + case.command[1:],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd="/",
            start_new_session=True,  # Linux can divide the processors among sessions, and each node has its own.
            env={**DEFAULT_ENVIRONMENT, **os.environ, "BASE_PORT": str(base_port)},
        )
    durations[shlex.join(case.command)] = duration_seconds = round(time.monotonic() - start_time)
    output = log_file.read_text(errors="replace")
    result = classify_result(exit_code, output)
    status = "skipped" if result == "skipped" else "passed" if result in ACCEPTED_RESULTS[case.state] else "failed"
    summary = (
        f"{case.bug_id} {status}: listed as {case.state}, result {result}"
        f" in {duration_seconds} s ({shlex.join(case.command)})"
    )
    if status == "failed":
        summary = "\n".join([f"[ERROR]   Case {summary}", *(f"    {line[:300]}" for line in output.splitlines()[-25:])])
    else:
        summary = "\n    ".join([summary, *(line for line in output.splitlines() if line.startswith(LEAK_PREFIX))])
    print(summary, flush=True)
    return status


def find_used_port(base_port: int) -> int | None:
    """Returns the first port of the range at base_port that has a listener on any local address."""
    for port in range(base_port, base_port + PORTS_PER_JOB):
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # Ignores connections in TIME_WAIT.
            try:
                probe.bind(("", port))
            except OSError:
                return port
    return None


def take_free_range(base_ports: queue.Queue[int]) -> int:
    """Removes and returns the first of base_ports whose whole range is free. Waits for one up to TIMEOUT_SECONDS."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    reported_ports = set()
    while (used_port := find_used_port(base_port := base_ports.get())) is not None:
        base_ports.put(base_port)
        if time.monotonic() > deadline:
            raise TimeoutError(f"no port range became free within {TIMEOUT_SECONDS} s: port {used_port} is in use")
        if used_port not in reported_ports:
            reported_ports.add(used_port)
            print(f"reproducers: skipping the range at {base_port} while port {used_port} is in use", flush=True)
        time.sleep(0.2)
    return base_port


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of all processors."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[3], sum(ticks)


def count_affordable_starts() -> int:
    """Samples the processors, and returns how many cases can start while MIN_IDLE_FRACTION of them are idle."""
    start_idle, start_total = read_cpu_ticks()
    time.sleep(IDLE_SAMPLE_SECONDS)
    idle, total = read_cpu_ticks()
    spare_fraction = (idle - start_idle) / (total - start_total) - MIN_IDLE_FRACTION
    return 0 if spare_fraction < 0 else 1 + int(spare_fraction * os.cpu_count() / PROCESSORS_PER_START)


class StartLimiter:
    """Paces the starts of cases by the idle processors. Thread-safe."""

    def __init__(self, marker_file: Path | None, job_count: int):
        self.marker_file = marker_file
        self.job_count = job_count
        self.lock = threading.Lock()
        self.permit_count = 0
        self.permit_deadline = 0.0

    def acquire_ports(self, base_ports: queue.Queue[int]) -> int:
        """Returns a free base port once a case may start. While marker_file exists, one sample permits one start."""
        with self.lock:
            while self.marker_file and (self.marker_file.exists() or base_ports.qsize() <= self.job_count / 2):
                if self.permit_count > 0 and time.monotonic() < self.permit_deadline:
                    break
                start_count = count_affordable_starts()
                self.permit_count = min(start_count, 1) if self.marker_file.exists() else start_count
                self.permit_deadline = time.monotonic() + IDLE_SAMPLE_SECONDS
            self.permit_count -= 1
            return take_free_range(base_ports)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="*", metavar="ID_OR_STATE", help="the cases to run (default: all)")
    parser.add_argument("--jobs", type=int, default=1, help=f"concurrent cases; each uses {PORTS_PER_JOB} ports")
    parser.add_argument("--case-file", type=Path, default=SCRIPT_DIRECTORY / "cases.txt")
    parser.add_argument(
        "--yield-while",
        type=Path,
        metavar="FILE",
        help="start a case only on idle processors while FILE exists, or half of the jobs are in use",
    )
    arguments = parser.parse_args()
    cases = read_cases(arguments.case_file)
    if selectors := set(arguments.selectors):
        if unknown_selectors := selectors - {name for case in cases for name in (case.bug_id, case.state)}:
            parser.error(f"no case has the id or state {', '.join(sorted(unknown_selectors))}")
        cases = [case for case in cases if selectors & {case.bug_id, case.state}]

    log_directory = ROOT_DIRECTORY / "target/reproducer-logs"
    log_directory.mkdir(parents=True, exist_ok=True)
    base_ports: queue.Queue[int] = queue.Queue()
    for index in range(arguments.jobs):
        base_ports.put(int(os.environ.get("BASE_PORT", 9000)) + index * PORTS_PER_JOB)

    limiter = StartLimiter(arguments.yield_while, arguments.jobs)
    durations: dict[str, int] = {}

    def run_on_free_ports(case: Case) -> str:
        base_port = limiter.acquire_ports(base_ports)
        try:
            return run_case(case, base_port, log_directory, durations)
        finally:
            base_ports.put(base_port)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        counts = collections.Counter(pool.map(run_on_free_ports, sort_longest_first(cases)))
    (log_directory / DURATION_FILE_NAME).write_text(json.dumps(durations, indent=2, sort_keys=True) + "\n")
    print(f"reproducers: {counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return int(counts["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
