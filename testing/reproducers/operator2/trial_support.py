"""Shared code of the scripts for the operator's tools."""

import shutil
import subprocess
import sys
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from common import BASE_PORT, AdoptedCluster, log_message, wait_until  # noqa: E402

IS_CONTROL = "--control" in sys.argv


class AdoptedServers(AdoptedCluster):
    """An AdoptedCluster with one metadata replica, one coordinator and one gateway."""

    def __init__(self, shards=2):
        super().__init__(shards=shards)

    def write_shard_file(self, name, databases):
        """databases has the server index and the database name of each shard."""
        path = self.work_directory / name
        path.write_text(
            "".join(
                f"{self.get_database_url(index, database, 'agent:a')}?application_user=app&application_password=b"
                "&disk_capacity=20GB\n"
                for index, database in databases
            )
        )
        return path

    def start_lockstep(self, databases=None):
        self.shard_file = self.write_shard_file(
            "shards.txt", databases or [(index, "postgres") for index in range(self.shard_count)]
        )
        self.run_command(
            "cluster",
            "init",
            "--external",
            self.shard_file,
            "--hosts",
            "127.0.0.1",
            "--metadata-hosts",
            "127.0.0.1",
            "--coordinator-hosts",
            "127.0.0.1",
            "--gateway-hosts",
            "127.0.0.1",
            "--base-port",
            BASE_PORT,
            check=True,
        )
        self.run_command("cluster", "up", check=True)
        self.gateway_url = self.get_status()["gateways"][0]

    def get_database_url(self, shard_id, database, login="postgres"):
        return f"postgresql://{login}@127.0.0.1:{BASE_PORT + 190 + shard_id}/{database}"

    def create_database(self, shard_id, database):
        execute_statements(
            self,
            f"CREATE DATABASE {database}",
            f"GRANT CREATE ON DATABASE {database} TO agent",
            url=self.get_primary_url(shard_id),
        )
        execute_statements(
            self,
            "GRANT CREATE ON SCHEMA public TO table_owner",
            "ALTER DEFAULT PRIVILEGES FOR ROLE table_owner GRANT ALL ON TABLES TO app",
            url=self.get_database_url(shard_id, database),
        )

    def create_table_on_server(self, shard_id, table, day, database="postgres", row_count=100):
        """Creates table with one partition, for day."""
        self.execute_on_server(
            shard_id,
            f"CREATE TABLE {table} (day int, id int, amount int, PRIMARY KEY (day, id))"
            f" PARTITION BY RANGE (day); CREATE TABLE {table}_{day} PARTITION OF {table}"
            f" FOR VALUES FROM ({day}) TO ({day + 1});"
            f" INSERT INTO {table} SELECT {day}, id, 1 FROM generate_series(1, {row_count}) id",
            database,
        )

    def execute_on_server(self, shard_id, statement, database="postgres"):
        """Returns the rows of statement, which runs as the table's owner on a direct connection."""
        with self.open_connection(self.get_database_url(shard_id, database)) as connection:
            connection.execute("SET ROLE table_owner")
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else None


def execute_statements(cluster, *statements, url=None):
    """Returns the rows of the last statement."""
    with cluster.open_connection(url) as connection:
        for statement in statements:
            cursor = connection.execute(statement)
        return cursor.fetchall() if cursor.description else None


def copy_replica(cluster, shard_id):
    """Stores a copy of the replica of shard_id on shard-2, for accept_old_replica."""
    cluster.kill_nodes(["shard-2"])
    subprocess.run(
        ["cp", "-a", cluster.directory / f"data/shard-2/shard-{shard_id}", cluster.work_directory / "old-replica"],
        check=True,
    )
    cluster.start_nodes(["shard-2"])
    cluster.wait_until_healthy()


def restore_old_replica(cluster, shard_id):
    """Leaves shard_id only the result of copy_replica."""
    nodes = ["shard-0", "shard-1", "shard-2"]
    cluster.kill_nodes(nodes)
    for node in nodes:
        shutil.rmtree(cluster.directory / f"data/{node}/shard-{shard_id}")
    shutil.move(cluster.work_directory / "old-replica", cluster.directory / f"data/shard-2/shard-{shard_id}")
    cluster.start_nodes(nodes)


def accept_old_replica(cluster, shard_id):
    """Runs accept-data-loss after restore_old_replica."""
    restore_old_replica(cluster, shard_id)
    wait_until(
        lambda: cluster.run_command("cluster", "accept-data-loss", shard_id, "--confirm").returncode == 0,
        60,
        f"accept-data-loss of shard {shard_id}",
    )
    log_message("accept-data-loss", shard_id, "--confirm: exit 0")


def report_verdict(run_trial):
    """Calls run_trial, which returns (is_bug, verdict), and exits with 1, 0 or 2 after a failure."""
    try:
        is_bug, verdict = run_trial()
    except Exception:
        traceback.print_exc()
        print("TRIAL FAILED")
        sys.exit(2)
    print(("BUG: " if is_bug else "OK: ") + verdict.replace("\n", " "))
    sys.exit(1 if is_bug else 0)
