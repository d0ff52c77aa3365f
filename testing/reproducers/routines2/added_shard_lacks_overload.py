#!/usr/bin/python3
"""routines2-8: a cluster of one shard accepts an overload that add-shards cannot copy, so shards call different functions.

--control creates the overload in PL/pgSQL, which add-shards copies.
"""

import psycopg
from trial_support import IS_CONTROL, Cluster, create_table, exit_with_verdict


MINIMUM = "FUNCTION get_minimum() RETURNS int LANGUAGE sql AS"


def check_routines_of_shard_zero(cluster):
    """restore3-1, restore3-2: returns a description of a bug with routines that read an unpartitioned table."""
    reply = cluster.log_statement(f"CREATE OR REPLACE {MINIMUM} 'SELECT min(price) - 1 FROM prices'")
    if cluster.log_statement("SELECT get_minimum()") != [(49,)]:
        return f"replacing a copied routine gave {reply}"
    cluster.log_statement("CREATE FUNCTION get_maximum() RETURNS int LANGUAGE sql AS 'SELECT max(price) FROM prices'")
    cluster.log_statement("REVOKE EXECUTE ON FUNCTION get_maximum, get_price(int) FROM PUBLIC, application")
    url = cluster.get_login_url("application")
    replies = [cluster.log_statement(f"SELECT get_price(id) FROM orders WHERE day = {day}", url) for day in range(2)]
    return None if all("42501" in reply for reply in replies) else f"a revoked routine returned {replies}"


def run_trial():
    with Cluster(shards=1) as cluster:
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE prices (price int); INSERT INTO prices VALUES (50)")
            connection.execute(f"CREATE {MINIMUM} 'SELECT min(price) FROM prices'")
            connection.execute("CREATE FUNCTION get_price(numeric) RETURNS int LANGUAGE sql RETURN 5")
            body = (
                "LANGUAGE plpgsql AS 'BEGIN RETURN 50; END'"
                if IS_CONTROL
                else "LANGUAGE sql RETURN (SELECT price FROM prices)"
            )
            try:
                connection.execute(f"CREATE FUNCTION get_price(int) RETURNS int {body}")
            except psycopg.errors.FeatureNotSupported:
                return None
        result = cluster.run_command("cluster", "add-shards", "--count", "1")
        if result.returncode:
            if "overload" not in result.stderr:
                raise RuntimeError(f"add-shards exited with {result.returncode}: {result.stderr}")
            with cluster.open_connection() as connection:
                connection.execute(
                    "CREATE OR REPLACE FUNCTION get_price(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 50; END'"
                )
            cluster.run_command("cluster", "add-shards", "--count", "1", check=True)
        with cluster.open_connection() as connection:
            create_table(connection, "orders", "id int, total int", partition_count=2)
            connection.execute("INSERT INTO orders VALUES (0, 1), (1, 2)")
        cluster.log_statement("UPDATE orders SET total = get_price(id)")
        totals = cluster.log_statement("SELECT total FROM orders ORDER BY day")
        if totals != [(50,), (50,)]:
            return f"one UPDATE stored {totals}"
        if description := check_routines_of_shard_zero(cluster):
            return description
        if cluster.run_command("verify").returncode:
            return "verify fails for equal routines"
        cluster.log_statement("ALTER FUNCTION get_price(int) STRICT", cluster.get_primary_url(1))
        return None if cluster.run_command("verify").returncode == 1 else "verify misses a routine's attribute"


exit_with_verdict(run_trial)
