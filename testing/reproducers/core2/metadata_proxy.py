"""Runs one node with its own cluster file, in which the address of metadata-0 is that of a TCP proxy."""

import contextlib
import json
import shutil
import socket
import subprocess
import threading

from common import BASE_PORT, LOCKSTEP

PROXY_PORT = BASE_PORT + 150


def start_proxy(target_port, is_forwarding):
    """Forwards PROXY_PORT to target_port while the event is_forwarding is set."""

    def forward_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                is_forwarding.wait()
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener):
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", target_port))
                for pair in (client, server), (server, client):
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=accept_connections, args=[listener], daemon=True).start()


def restart_behind_proxy(cluster, node_name, is_forwarding):
    """Restarts node_name on its own data directory, and returns its process."""
    cluster.kill_nodes([node_name])
    host_directory = cluster.work_directory / f"{node_name}-host"
    shutil.copytree(cluster.directory / "credentials", host_directory / "credentials")
    configuration = cluster.read_json("cluster.json")
    metadata_node = next(node for node in configuration["nodes"] if node["name"] == "metadata-0")
    start_proxy(metadata_node["basePort"], is_forwarding)
    metadata_node["basePort"] = PROXY_PORT
    (host_directory / "cluster.json").write_text(json.dumps(configuration))
    cluster.processes.append(
        subprocess.Popen(
            [
                LOCKSTEP,
                "node",
                "run",
                node_name,
                "--cluster",
                host_directory,
                "--data-directory",
                cluster.directory / "data" / node_name,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    return cluster.processes[-1]
