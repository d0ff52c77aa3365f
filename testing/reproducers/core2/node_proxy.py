"""Runs one node with its own cluster file, in which the RPC ports of some peers are those of TCP proxies."""

import contextlib
import json
import shutil
import socket
import subprocess
import threading

from common import BASE_PORT, LOCKSTEP

FIRST_PROXY_PORT = BASE_PORT + 150
PORTS_PER_NODE = 10


def start_proxy(proxy_port, target_port, is_forwarding):
    """Forwards proxy_port to target_port while the event is_forwarding is set."""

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
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for pair in (client, server), (server, client):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    listener = socket.create_server(("127.0.0.1", proxy_port))
    threading.Thread(target=accept_connections, args=[listener], daemon=True).start()


def start_behind_proxies(cluster, node_name, peer_names, is_forwarding):
    """Starts the stopped node node_name, which reaches peer_names only while is_forwarding is set."""
    host_directory = cluster.work_directory / f"{node_name}-host"
    shutil.copytree(cluster.directory / "credentials", host_directory / "credentials")
    configuration = cluster.read_json("cluster.json")
    for index, peer in enumerate(node for node in configuration["nodes"] if node["name"] in peer_names):
        proxy_port = FIRST_PROXY_PORT + PORTS_PER_NODE * index
        start_proxy(proxy_port, peer["basePort"], is_forwarding)
        peer["basePort"] = proxy_port
    (host_directory / "cluster.json").write_text(json.dumps(configuration))
    data_directory = cluster.directory / "data" / node_name
    cluster.processes.append(
        subprocess.Popen(
            [LOCKSTEP, "node", "run", node_name, "--cluster", host_directory, "--data-directory", data_directory],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
