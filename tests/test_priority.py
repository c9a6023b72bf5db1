"""A node has real-time priority only within bounds, and reports a refusal."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import (WUTONG, is_process_running, list_descendants, publish_files, run_wutong,
                           verify_files, wait_until)
from posix_support import requires_root

pytestmark = requires_root

LAGGING_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC) --time->tv_sec;
  return result;
}
"""


@contextlib.contextmanager
def repeat_statement(statement, cpus):
    with subprocess.Popen([sys.executable, "-c", f"import os\nwhile True: {statement}"]) as process:
        try:
            os.sched_setaffinity(process.pid, cpus)
            yield
        finally:
            process.kill()


def read_thread_name(path):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
        return path.read_text().strip()


def get_node_status(cluster, index):
    return json.loads(run_wutong("status", cluster.mounts[index], "--json").stdout)["this_node"]


def test_flooded_node_gives_up_priority_on_its_only_cpu(cluster):
    if "priority_warning" in get_node_status(cluster, 2):
        pytest.skip("this machine refuses real-time priority")
    cpu = max(os.sched_getaffinity(0))
    cluster.stop_node(2)
    run_wutong("local", "up", cluster.directory, preexec_fn=lambda: os.sched_setaffinity(0, {cpu}))
    pid = cluster.get_pid(2)

    def wait_for_policy(policy):
        wait_until(lambda: os.sched_getscheduler(pid) & ~os.SCHED_RESET_ON_FORK == policy,
                   interval=0.001)

    with contextlib.ExitStack() as processes:
        processes.enter_context(repeat_statement("pass", {cpu}))
        wait_for_policy(os.SCHED_RR)
        verify_files(cluster.mounts[0], publish_files(cluster.mounts[2], "frame"))
        for _ in range(4):
            processes.enter_context(
                repeat_statement(f"os.statvfs('{cluster.mounts[2]}')", os.sched_getaffinity(0)))
        for policy in (os.SCHED_OTHER, os.SCHED_RR, os.SCHED_OTHER):
            wait_for_policy(policy)


@pytest.mark.parametrize("event", ["stop", "restart", "crash", "crash_of_helper"])
def test_disk_helpers_of_busy_node_end_with_it(cluster, event):
    if "priority_warning" in get_node_status(cluster, 2):
        pytest.skip("this machine refuses real-time priority")
    if "uses a thread pool" in cluster.read_log(2):
        pytest.skip("this machine denies io_uring")
    cpu = max(os.sched_getaffinity(0))
    cluster.stop_node(2)
    run_wutong("local", "up", cluster.directory, preexec_fn=lambda: os.sched_setaffinity(0, {cpu}))
    pid = cluster.get_pid(2)

    def publish_and_list_helpers():
        verify_files(cluster.mounts[0], publish_files(cluster.mounts[2], f"frame{time.time_ns()}"))
        return [child for child in list_descendants(pid)
                if read_thread_name(Path(f"/proc/{child}/comm")) == "wutong-disk"]

    with repeat_statement("pass", {cpu}):
        wait_until(publish_and_list_helpers)
        helpers = publish_and_list_helpers()
    files = publish_files(cluster.mounts[2], "last")
    # The disk and the eventfd, but neither a socket nor the FUSE connection.
    wait_until(lambda: all(len(os.listdir(f"/proc/{helper}/fd")) == 2 for helper in helpers))
    if event == "stop":
        cluster.stop_node(2)
    elif event == "restart":
        run_wutong("local", "restart", cluster.directory, 2)
    elif event == "crash":
        os.kill(helpers[0], signal.SIGSTOP)
        cluster.kill_nodes(2)
    else:
        os.kill(helpers[0], signal.SIGKILL)
        wait_until(lambda: not is_process_running(pid))
    wait_until(lambda: not any(map(is_process_running, helpers)))
    if event != "restart":
        cluster.start_node(2)
    verify_files(cluster.mounts[2], files)


def test_node_without_priority_works_and_says_so(cluster):
    cluster.stop_node(2)
    subprocess.run(["prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice", WUTONG, "local",
                    "up", cluster.directory], check=True, capture_output=True, timeout=180)
    verify_files(cluster.mounts[0], publish_files(cluster.mounts[2], "frame"))
    assert "real-time priority is refused" in run_wutong("status", cluster.mounts[2]).stdout
    checks = json.loads(run_wutong("doctor", "--json", cluster.mounts[2], check=False).stdout)
    assert [check["outcome"] for check in checks if check["check"] == "priority"] == ["warning"]


def test_governor_sleeps_if_process_clock_lags_kernel(cluster, tmp_path):
    if "priority_warning" in get_node_status(cluster, 2):
        pytest.skip("this machine refuses real-time priority")
    library = tmp_path / "clock.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-"], text=True, check=True,
                   input=LAGGING_CLOCK_SOURCE)
    cluster.stop_node(2)
    run_wutong("node", "start", "--config", cluster.get_config_path(2),
               env=os.environ | {"LD_PRELOAD": str(library)})
    time.sleep(2)
    [governor] = [task for task in Path(f"/proc/{cluster.get_pid(2)}/task").glob("*/comm")
                  if read_thread_name(task) == "wutong-priority"]
    cpu_nanoseconds = int(governor.with_name("schedstat").read_text().split()[0])
    assert cpu_nanoseconds < 1e9
