"""The verdict line, exit status and table set-up that the scripts of this directory share."""

import sys
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from common import AdoptedCluster, Cluster, log_message, start_waiting_drop, wait_until  # noqa: F401

IS_CONTROL = "--control" in sys.argv


def create_table(connection, name, columns, partition_count=3):
    """Creates a table with one partition per day from 0. With 3 shards, each has one partition."""
    connection.execute(f"CREATE TABLE {name} (day int, {columns}, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)")
    connection.execute(
        ";".join(
            f"CREATE TABLE {name}_{day} PARTITION OF {name} FOR VALUES FROM ({day}) TO ({day + 1})"
            for day in range(partition_count)
        )
    )


def exit_with_verdict(run_trial):
    """run_trial returns a description of the bug, or None if the behaviour is right."""
    try:
        description = run_trial()
    except Exception:
        traceback.print_exc()
        print("TRIAL FAILED")
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK")
    sys.exit(1 if description else 0)
