#!/usr/bin/python3
"""Some commits are acknowledged before any standby has their WAL, so a failover repeats a sequence value or loses rows.

The WAL senders of shard 0 are paused, the cases run, and the primary's node is killed.
  empty_write: BEGIN; nextval; an UPDATE of a sharded table that matches no row; COMMIT.
  call:        an autocommit CALL that returns nextval.
  deferred:    a transaction writes shards 0 and 1, and a deferred trigger on shard 0 sets synchronous_commit = off.
The sequences' WAL records come from an earlier transaction that was rolled back, as 32 of 33 values' do under load.

Expected: a commit waits for a standby. No value repeats, and no transaction is half applied.
Actual: all three are acknowledged. Both values are generated again, and the transaction remains on shard 1 only.
With --control the UPDATE is omitted, the CALL is a SELECT, and the trigger sets nothing.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from trial_support import (
    IS_CONTROL,
    Cluster,
    execute_statement,
    list_server_processes,
    log_message,
    report_verdict,
    run_main,
    send_signals,
    wait_until,
)


def execute_statements(connection, statements):
    """Returns the result of each statement, or None if one fails."""
    results = [execute_statement(connection, statement) for statement in statements]
    log_message(statements, "->", results)
    return None if any(str(result).startswith(("ERROR", "ROLLBACK")) for result in results) else results


def run_trial():
    with Cluster(shards=3, replicas=3) as cluster, cluster.open_connection() as connection:
        cluster.create_table("events", partition_count=3)
        days = {
            shard_id: name[-1]
            for name, shard_id in connection.execute("SELECT partition_name, shard_id FROM lockstep.partitions")
        }
        setting = "" if IS_CONTROL else "SET LOCAL synchronous_commit = off;"
        for statement in [
            "CREATE SEQUENCE first_ids",
            "CREATE SEQUENCE second_ids",
            "CREATE TABLE audit (id int)",
            "CREATE PROCEDURE allocate_id(INOUT id bigint) LANGUAGE plpgsql"
            " AS $$BEGIN id := nextval('second_ids'); END$$",
            f"CREATE FUNCTION check_audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {setting} RETURN NULL; END$$",
            "CREATE CONSTRAINT TRIGGER audit_check AFTER INSERT ON audit DEFERRABLE INITIALLY DEFERRED"
            " FOR EACH ROW EXECUTE FUNCTION check_audit()",
        ]:
            connection.execute(statement)
        empty_write = [] if IS_CONTROL else [f"UPDATE events SET amount = 2 WHERE day = {days[0]} AND id = -1"]
        cases = {
            "empty_write": ["BEGIN", "SELECT nextval('first_ids')", *empty_write, "COMMIT"],
            "call": ["SELECT nextval('second_ids')" if IS_CONTROL else "CALL allocate_id(NULL)"],
            "deferred": [
                "BEGIN",
                "INSERT INTO audit VALUES (1)",
                f"INSERT INTO events VALUES ({days[1]}, -2, 1, '')",
                "COMMIT",
            ],
        }
        connections = {name: cluster.open_connection() for name in cases}
        send_signals(list_server_processes(cluster, "shard-0", 0, "walsender"))
        for statement in "BEGIN", "SELECT nextval('first_ids'), nextval('second_ids')", "ROLLBACK":
            connection.execute(statement)
        with ThreadPoolExecutor(len(cases)) as executor:
            futures = {name: executor.submit(execute_statements, connections[name], cases[name]) for name in cases}
            wait(futures.values(), timeout=3)
            results = {name: future.result() for name, future in futures.items() if future.done()}
            cluster.kill_nodes(["shard-0"])
        wait_until(lambda: execute_statement(connection, "SELECT 1 FROM audit WHERE false") == [], 60, "a failover")
        violations = []
        for name, sequence, result_index in ("empty_write", "first_ids", 1), ("call", "second_ids", 0):
            later_values = connection.execute(f"SELECT nextval('{sequence}') FROM generate_series(1, 40)").fetchall()
            if results.get(name) and results[name][result_index][0] in later_values:
                violations.append(f"{name}: {sequence} generated {results[name][result_index][0][0]} again")
        row_counts = connection.execute(
            "SELECT (SELECT count(*) FROM audit), (SELECT count(*) FROM events WHERE id = -2)"
        ).fetchone()
        if row_counts != (1, 1) and (results.get("deferred") or row_counts != (0, 0)):
            violations.append(f"deferred: shards 0 and 1 have {row_counts} rows of the transaction")
        return report_verdict(bool(violations), "; ".join(violations) or "no acknowledged commit was lost")


run_main(run_trial)
