#!/usr/bin/python3
"""Runs the command in its arguments, kills and prints the descendants that outlive it, and exits with its status."""

import contextlib
import ctypes
import os
import signal
import sys
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
# The watchdog of a killed node removes the node's cgroup, and then exits by itself.
EXIT_GRACE_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.05
LEAK_PREFIX = "LEAKED PROCESS"


def reap_children() -> bool:
    """Reaps the children that have exited, and returns whether any child remains."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def list_children() -> dict[int, str]:
    """Returns the command line of each child by its pid, which stays unique until this process reaps it."""
    children = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                children[int(path.name)] = (path / "cmdline").read_text(errors="replace").replace("\0", " ").strip()
    return children


def kill_descendants() -> None:
    """The children of a killed process become children of this one, so each iteration kills one generation."""
    deadline = time.monotonic() + EXIT_GRACE_SECONDS
    killed_pids = set()
    while reap_children():
        if time.monotonic() > deadline:
            for pid, command_line in list_children().items():
                if pid not in killed_pids:
                    print(f"{LEAK_PREFIX} {pid}: {command_line[-200:]}", flush=True)
                    os.kill(pid, signal.SIGKILL)
                    killed_pids.add(pid)
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> int:
    # Nodes have their own sessions, and PostgreSQL overwrites its environment. Only the ancestry identifies them all.
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        sys.exit(f"prctl(PR_SET_CHILD_SUBREAPER) failed: {os.strerror(ctypes.get_errno())}")
    command_pid = os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
    pid, status = os.wait()
    while pid != command_pid:
        pid, status = os.wait()
    kill_descendants()
    exit_code = os.waitstatus_to_exitcode(status)
    return exit_code if exit_code >= 0 else 128 - exit_code


if __name__ == "__main__":
    sys.exit(main())
