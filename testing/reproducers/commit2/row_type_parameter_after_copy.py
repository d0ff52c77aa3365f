"""A prepared statement whose parameter has a sharded table's row type fails for good after a copy.

The statement is asyncpg's usual bulk insert, INSERT ... SELECT * FROM unnest($1::events[]). The client
sends Parse without types and Describe, as asyncpg, pgx and tokio-postgres do. A copy then rewrites the table.

Expected: the statement still works, as in PostgreSQL and 0.2.0.
Actual: each execution gets XX000 "cache lookup failed for type", after which no driver prepares again.
With --control the change runs in place.
"""

from trial_support import (
    IS_CONTROL,
    Cluster,
    execute_prepared,
    log_message,
    prepare_and_describe,
    report_verdict,
    run_main,
)


def insert_rows(client, row_id):
    results = [execute_prepared(client, "insert", f'{{"({day},{row_id},1,new)"}}') for day in (0, 1)]
    log_message(results)
    return [result for result in results if result != "INSERT 0 1"]


def run_trial():
    with Cluster(shards=2) as cluster:
        cluster.create_table("events", partition_count=2, row_count=2)
        client = cluster.open_connection()
        prepare_and_describe(client, "insert", "INSERT INTO events SELECT * FROM unnest($1::events[])")
        if errors := insert_rows(client, 100):
            raise RuntimeError(f"the inserts before the change got {errors}")
        strategy = "in-place" if IS_CONTROL else "copy"
        cluster.run_command("alter", "--strategy", strategy, "-c", "CREATE INDEX ON events (amount)", check=True)
        errors = insert_rows(client, 101) + insert_rows(client, 102)
        return report_verdict(bool(errors), f"{len(errors)} of 4 inserts failed after the change {errors[:1]}")


run_main(run_trial)
