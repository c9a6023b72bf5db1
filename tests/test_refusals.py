"""A node refuses bad files and peers without the key, names the cause, and changes nothing."""

import re
import socket
import struct

import pytest

from local_cluster import publish_files, run_wutong, verify_files

WIRE_VERSION = 2
FRAME_HEADER = struct.Struct("<8sII")  # Of the store: magic, payload size, CRC32C.


def compute_crc32c(data):
    crc = 0xffffffff
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82f63b78 * (crc & 1))
    return crc ^ 0xffffffff


def connect_to_node(cluster):
    return socket.create_connection(cluster.get_address(0), timeout=30)


def encode_frame(payload):
    return struct.pack("<I", len(payload)) + payload


def encode_hello(public_key):
    """Claims `public_key` for the client and the server, and has no valid TLS flight."""
    tls_flight = b"not a ClientHello"
    claim = bytes([0]) + 2 * (bytes([len(public_key)]) + public_key) + bytes([0])
    message = claim + bytes([True, len(tls_flight)]) + tls_flight
    return encode_frame(bytes([WIRE_VERSION, WIRE_VERSION, 0, len(message)]) + message + bytes([0]))


def receive_frames(connection):
    """Returns the frames that arrive until the node closes the connection."""
    frames = []
    with connection.makefile("rb") as stream:
        try:
            while header := stream.read(4):
                frames.append(stream.read(struct.unpack("<I", header)[0]))
        except ConnectionResetError:
            pass
    return frames


@pytest.mark.parametrize("line, expected_message", [
    ('disk_pth = "disk"', 'unknown key "disk_pth"'),
    ('memory_budget = "1X"', 'key "memory_budget"'),
    ("replica_count = 1", 'key "replica_count": the value must be 2 or 3'),
    ('has_disk = "no"', 'key "has_disk": the value must be true or false'),
    ("mount_point = /farm", "line 6"),
    ("#" * 70_000, "65536 bytes"),
    ("", "credentials"),
], ids=lambda value: value[:20])
def test_node_refuses_bad_configuration_or_missing_credentials(tmp_path, line, expected_message):
    path = tmp_path / "wutong.toml"
    path.write_text('name = "a"\naddress = "127.0.0.1:1"\ncontrollers = ["127.0.0.1:1"]\n'
                    f'data_directory = "data"\nruntime_directory = "run"\n{line}\n')
    result = run_wutong("node", "run", "--config", path, check=False)
    assert result.returncode == 1 and expected_message in result.stderr
    assert list(tmp_path.iterdir()) == [path]


def test_node_refuses_disk_of_newer_format(create_cluster):
    cluster = create_cluster(2, disk_size="64M")
    cluster.kill_nodes(1)
    path = cluster.get_data_directory(1) / "disk"
    with path.open("r+b") as disk:
        magic, size, _ = FRAME_HEADER.unpack(disk.read(FRAME_HEADER.size))
        payload = b"\x7f" + disk.read(size)[1:]
        disk.seek(0)
        disk.write(FRAME_HEADER.pack(magic, size, compute_crc32c(payload)) + payload)
    expected_contents = path.read_bytes()

    result = run_wutong("local", "start", cluster.directory, 1, check=False)
    assert result.returncode == 1 and "the disk has format version 127" in result.stderr
    assert path.read_bytes() == expected_contents


def test_node_with_another_key_cannot_join(create_cluster):
    cluster, other_cluster = create_cluster(2), create_cluster(2)
    other_cluster.stop()
    controllers = re.search("controllers = .*", cluster.get_config_path(0).read_text())[0]
    path = other_cluster.get_config_path(1)
    path.write_text(re.sub("controllers = .*", controllers, path.read_text())
                    .replace("'node1'", "'outsider'").replace('"node1"', '"outsider"'))
    (other_cluster.get_data_directory(1) / "map/controllers").unlink()
    result = run_wutong("node", "run", "--config", path, check=False)
    assert result.returncode == 1 and "refuse the key of node" in result.stderr
    assert [node["name"] for node in cluster.get_status()["nodes"]] == ["node0", "node1"]
    assert cluster.get_metrics(0)["rpc_rejected_connections_total"] > 0


@pytest.mark.parametrize("method", [1, 22, 40], ids=["join", "read_block", "take_lock"])
@pytest.mark.parametrize("is_key_registered", [False, True])
def test_request_without_the_key_gets_no_response(shared_cluster, method, is_key_registered):
    public_key = bytes(range(32))
    if is_key_registered:
        with connect_to_node(shared_cluster) as connection:
            # An invalid key gets no refusal proof, which would precede the node's key.
            connection.sendall(encode_hello(bytes(32)))
            public_key = receive_frames(connection)[0][5:37]  # The node's own.
    rejection_count = shared_cluster.get_metrics(0).get("rpc_rejected_connections_total", 0)
    with connect_to_node(shared_cluster) as connection:
        connection.sendall(encode_hello(public_key) + encode_frame(bytes([0]))
                           + encode_frame(bytes([0, 1, method, 0, 1, 1, 1, 1, 0, 1])))
        (hello,) = receive_frames(connection)
    assert (b"TLS handshake failed" if is_key_registered else b"not in the cluster's") in hello
    assert shared_cluster.get_metrics(0)["rpc_rejected_connections_total"] == rejection_count + 1


@pytest.mark.parametrize("data", [b"\xff\xff\xff\x7f", encode_frame(bytes(4097)), encode_frame(b""),
                                  encode_frame(b"\xff" * 20), b"GET / HTTP/1.0\r\n\r\n"],
                         ids=["2GiB", "oversized", "empty", "malformed", "http"])
def test_bad_frame_closes_connection(shared_cluster, directories, data):
    rejection_count = shared_cluster.get_metrics(0).get("rpc_rejected_connections_total", 0)
    with connect_to_node(shared_cluster) as connection:
        connection.sendall(data)
        assert len(receive_frames(connection)) <= 1  # The node's hello.
    # A connection that merely times out is not counted.
    assert shared_cluster.get_metrics(0)["rpc_rejected_connections_total"] == rejection_count + 1
    verify_files(directories[1], publish_files(directories[0], "frame", sizes=[100]))
