"""A node's HTTP server."""

import json
import socket
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from http_client import send_request
from local_cluster import publish_files, run_wutong


def connect_socket(url):
    parts = urllib.parse.urlsplit(url)
    return socket.create_connection((parts.hostname, parts.port), timeout=20)


def test_server_refuses_bad_requests_and_outlasts_idle_clients(create_cluster):
    cluster = create_cluster(2, settings={"web_domain": "farm.test"})
    url = cluster.get_web_url(0)
    assert url.startswith("http://127.") and url != cluster.get_web_url(1)
    for host, expected_status in [("localhost:8080", 200), ("Node0.Farm.Test", 200),
                                  ("rebound.test", 421), ("", 421)]:
        for path in ("/", "/metrics", "/api/overview"):
            assert send_request(url, path, headers={"Host": host})[0] == expected_status
    assert send_request(url, "/", "HEAD") == (200, "")
    assert send_request(url, "/", "POST")[0] == 405
    assert send_request(url, "/../wutong.toml")[0] == 404
    for request, expected_status in [(b"\x16\x03\x01\xff\r\n\r\n", b"400"),
                                     (b"GET /" + b"a" * 8187, b"431")]:
        with connect_socket(url) as connection:
            connection.sendall(request)
            assert connection.recv(12).split()[1] == expected_status

    idle_connections = [connect_socket(url) for _ in range(100)]
    idle_connections[-1].sendall(b"GET /metrics HTTP/1.1\r\nHo")
    assert send_request(url, "/metrics")[0] == 200
    publish_files(cluster.mounts[0], "frame")
    assert idle_connections[0].recv(1) == b""
    idle_connections[-1].sendall(b"st: localhost\r\n\r\n")
    assert idle_connections[-1].recv(12) == b"HTTP/1.1 200"


def test_node_runs_when_web_port_is_taken(create_cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        cluster = create_cluster(2, settings={
            "0:web_address": "{}:{}".format(*listener.getsockname()), "1:web_address": ""})
        assert [cluster.get_web_url(index) for index in range(2)] == [None, None]
        assert "set web_address to a free port" in run_wutong("doctor", cluster.mounts[0]).stdout
        assert "web_address" not in run_wutong("doctor", cluster.mounts[1]).stdout


def test_viewers_share_one_poll_of_the_nodes(create_cluster):
    cluster = create_cluster(4)
    urls = [cluster.get_web_url(index) for index in range(4)] * 25
    counter_name = "rpc_method_100_requests_total"
    assert cluster.get_metrics(0)[counter_name] == 0
    with ThreadPoolExecutor(20) as executor:
        bodies = list(executor.map(lambda url: send_request(url, "/api/overview")[1], urls))
    sample_times = {json.loads(body)["activity"]["time_milliseconds"] for body in bodies}
    assert cluster.get_metrics(0)[counter_name] == len(sample_times) + 1 < len(urls) / 4
