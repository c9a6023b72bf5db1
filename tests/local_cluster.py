"""Controls a cluster through the `wutong` command, as an operator would."""

import contextlib
import json
import os
import pty
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from forced_stop import get_forced_stop_arguments

WUTONG = Path(os.environ.get("WUTONG_BINARY", Path(__file__).parents[1] / "build/wutong"))
# Names in a directory are cached for as long as it has been unchanged, up to one second.
FULL_TIMEOUT_AGE = 1.1
NEXT_RELEASE = WUTONG.parent / "tests/wutong_next_release"
LAST_RELEASE = WUTONG.parent / "wutong-0.3.0"
UNSAVED_WRITES_EXIT_CODE = 3
# If the tests run under sudo, `wutong local up` would give each root directory to that user.
os.environ.pop("SUDO_UID", None)


def run_wutong(*arguments, check=True, timeout=180, **options):
    result = subprocess.run([WUTONG, *map(str, arguments)], capture_output=True, text=True,
                            timeout=timeout, **options)
    assert not check or result.returncode == 0, f"wutong {arguments} failed: {result.stderr}"
    return result


def run_on_terminal(*arguments):
    """Returns what `wutong` writes to standard error, which is a terminal."""
    controller, terminal = pty.openpty()
    run = subprocess.run([WUTONG, *arguments], stderr=terminal, timeout=120)
    os.set_blocking(controller, False)
    output = os.read(controller, 1 << 16).decode()
    os.close(controller)
    os.close(terminal)
    assert run.returncode == 0, output
    return output


def get_data_health(status):
    """Ignores whether the cluster is full. Earlier releases report only that as `health`."""
    return status.get("data_health", status["health"])


def poll_until(predicate, timeout, interval=0.2):
    """Returns whether `predicate` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True


def wait_until(predicate, timeout=60, interval=0.05):
    assert poll_until(predicate, timeout, interval), f"condition is still false after {timeout} s"


def list_descendants(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def read_watchdog_names(node_pid):
    """Returns the command name of each running watchdog of the node, by process id."""
    names = {}
    children = Path(f"/proc/{node_pid}/task/{node_pid}/children")
    for pid in children.read_text().split() if is_process_running(node_pid) else []:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0watch-mount\0"):
                names[int(pid)] = Path(f"/proc/{pid}/comm").read_text()
    return names


def wait_for_watchdog_start(node_pid):
    """Until it has loaded its program and set its name, a watchdog dies with its node."""
    wait_until(lambda: set(read_watchdog_names(node_pid).values()) <= {"wutong-watchdog\n"})


def read_mount_table(name="mounts"):
    """The mount point of another test need not be UTF-8."""
    return Path("/proc/self", name).read_text(errors="replace")


def is_process_running(pid):
    """False once every thread has exited, even if the process has not been reaped."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


def is_waiting_for_reply(pid):
    """Whether the process sleeps in a FUSE request."""
    function = Path(f"/proc/{pid}/wchan").read_text()
    return "request_wait" in function or "fuse" in function


class LocalCluster:
    """`settings` maps configuration keys to values, as for `wutong local up --set`."""

    def __init__(self, directory, node_count, disk_size="2G", settings=None):
        self.directory = directory
        self.node_count = node_count
        self.mounts = [directory / "mnt" / str(index) for index in range(node_count)]
        self._disk_size = disk_size
        self._settings = [f"{key}={json.dumps(value)}"
                          for key, value in {"disk_prewrite_size": "0", **(settings or {})}.items()]

    def start(self, *settings):
        """Starts every node that is not running, and waits until the cluster is healthy."""
        self._settings += settings
        return run_wutong("local", "up", self.directory, "--nodes", self.node_count,
                          "--disk-size", self._disk_size,
                          *(f"--set={setting}" for setting in self._settings))

    def stop(self):
        result = run_wutong("local", "down", self.directory, check=False)
        assert result.returncode in (0, UNSAVED_WRITES_EXIT_CODE), result.stderr

    def start_node(self, index):
        run_wutong("local", "start", self.directory, index)

    def restart_node(self, index, program=None):
        """Keeps the mount. The node continues as `program`, which by default is WUTONG."""
        subprocess.run([program or WUTONG, "local", "restart", self.directory, str(index)],
                       check=True, timeout=180)

    def get_node_directory(self, index):
        return self.directory / "node" / str(index)

    def get_config_path(self, index):
        return self.get_node_directory(index) / "wutong.toml"

    def get_address(self, index):
        host, port = tomllib.loads(self.get_config_path(index).read_text())["address"].split(":")
        return host, int(port)

    def read_log(self, index):
        return (self.get_node_directory(index) / "log").read_text(errors="replace")

    def launch_nodes(self, *indexes):
        """Starts the nodes without waiting until their mounts answer."""
        for index in indexes:
            run_wutong("node", "start", "--config", self.get_config_path(index))

    def stop_node(self, index):
        run_wutong(*get_forced_stop_arguments(WUTONG), "--config", self.get_config_path(index))

    def erase_nodes(self, *indexes):
        """Kills the nodes, and deletes all that they store."""
        self.kill_nodes(*indexes)
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    def back_up_node(self, index):
        """Copies all that the node stores. It must not be running."""
        subprocess.run(["cp", "-a", "--sparse=always", self.get_data_directory(index),
                        self.get_node_directory(index) / "backup"], check=True)

    def restore_node(self, index):
        """Gives an erased node the copy of `back_up_node`."""
        (self.get_node_directory(index) / "backup").rename(self.get_data_directory(index))

    def remove_node(self, index):
        """Removes a node that is down, as soon as its log is recovered."""
        wait_until(lambda: run_wutong("node", "remove", f"node{index}", self.mounts[0],
                                      check=False).returncode == 0)

    def get_node(self, index):
        """Returns the node's entry in the status."""
        return self.get_node_statuses()[index]

    def check_file_system(self, index=0):
        result = run_wutong("fsck", "--data", self.mounts[index], check=False)
        assert result.returncode == 0, result.stdout + result.stderr

    def get_pid(self, index):
        return int((self.get_node_directory(index) / "pid").read_text())

    def list_watchdogs(self, index):
        """Returns the process ids of the node's watchdog children."""
        node_pid = self.get_pid(index)
        wait_for_watchdog_start(node_pid)
        return list(read_watchdog_names(node_pid))

    def get_data_directory(self, index):
        return self.get_node_directory(index) / "data"

    def is_node_running(self, index):
        try:
            pid = self.get_pid(index)
            # The process id of a dead node may have been reused.
            return f"{self.directory}/".encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return False

    def send_admin_request(self, index, request):
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(30)
            connection.connect(str(self.get_node_directory(index) / "admin.sock"))
            connection.sendall(request)
            connection.shutdown(socket.SHUT_WR)
            return json.loads(connection.makefile().readline())

    def is_node_ready(self, index):
        """Whether the node has joined and, if it is a controller, its etcd member votes."""
        return self.send_admin_request(index, b'{"command": "ping"}')["result"]["is_ready"]

    def kill_nodes(self, *indexes):
        pids = [self.get_pid(index) for index in indexes]
        for pid in pids:
            wait_for_watchdog_start(pid)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, pids)))

    def signal_node(self, index, signal_number):
        os.kill(self.get_pid(index), signal_number)

    def pause_node(self, index):
        self.signal_node(index, signal.SIGSTOP)

    def resume_node(self, index):
        self.signal_node(index, signal.SIGCONT)

    @contextlib.contextmanager
    def keep_nodes_paused(self, *indexes):
        for index in indexes:
            self.pause_node(index)
        try:
            yield
        finally:
            for index in indexes:
                self.resume_node(index)

    def get_status(self, index=0):
        return json.loads(run_wutong("status", self.mounts[index], "--json").stdout)

    def get_metrics(self, index):
        return json.loads(run_wutong("stats", self.mounts[index], "--json").stdout)

    def measure_counters(self, index, action):
        """Returns how much each metric of node `index` grew during `action`."""
        before = self.get_metrics(index)
        action()
        return {name: value - before.get(name, 0)
                for name, value in self.get_metrics(index).items()}

    def get_web_url(self, index):
        return self.get_status(index)["this_node"]["web_url"]

    def wait_for_health(self, expected_health="ok", index=0, timeout=60):
        wait_until(lambda: get_data_health(self.get_status(index)) == expected_health, timeout)

    def get_node_statuses(self, index=0):
        """Returns the status of each member by its index, as node `index` reports it."""
        return {int(node["name"].removeprefix("node")): node
                for node in self.get_status(index).get("nodes", [])}

    def wait_for_node_state(self, index, state, observer_index=0, timeout=60):
        """The status has no nodes if the failover of the active controller takes over 3 s."""
        wait_until(lambda: self.get_node_statuses(observer_index).get(index, {}).get("state")
                   == state, timeout)

    def get_active_controller(self):
        active_controller = self.get_status()["active_controller"]
        return next(index for index, node in self.get_node_statuses().items()
                    if node["address"] == active_controller)

    def wait_for_recovery(self, timeout=240):
        """Waits until every node is a working member and the cluster is healthy."""
        def has_recovered():
            if not all(map(self.is_node_ready, range(self.node_count))):
                return False
            status = self.get_status()
            return get_data_health(status) == "ok" and (
                [node["state"] for node in status["nodes"]] == ["up"] * self.node_count)

        wait_until(has_recovered, timeout)

    def print_logs(self, line_count=40):
        for path in sorted(self.directory.glob("node/*/log")):
            print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-line_count:],
                  sep="\n")


def publish_files(mount, prefix, sizes=(0, 1, 5000, 70_000, 3_000_000)):
    """Writes and closes one file of random bytes per size. Returns the contents by name."""
    contents_by_name = {f"{prefix}-{size}": os.urandom(size) for size in sizes}
    for name, contents in contents_by_name.items():
        (mount / name).write_bytes(contents)
    return contents_by_name


def verify_files(mount, contents_by_name):
    wrong_names = [name for name, expected_contents in contents_by_name.items()
                   if (mount / name).read_bytes() != expected_contents]
    assert wrong_names == []
