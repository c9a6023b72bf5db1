#!/usr/bin/python3
"""A malformed request of 500 KB from root on the administrative socket crashes the node.

Trigger: arrays nested 250,000 deep, followed by further keys. The parser copies the value
recursively. An ordinary user's 8 KiB are too few for this.
Control: a flat array of the same size.
"""

import socket
import time

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case

DEPTH = 250_000


def check_request(workspace):
    cluster = workspace.start_cluster(2)
    value = b"[" + b"0," * DEPTH + b"0]" if IS_CONTROL else b"[" * DEPTH + b"]" * DEPTH
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(cluster.directory / "node/1/admin.sock"))
        try:
            connection.sendall(b'{"value":' + value + b',"command":"ping","name":""}')
            connection.shutdown(socket.SHUT_WR)
            response = connection.recv(200)
        except OSError as error:
            response = error
    time.sleep(3)
    is_running = cluster.is_node_running(1)
    return is_running, "an error and a running node", f"response {response!r}, running={is_running}"


run_case(check_request)
