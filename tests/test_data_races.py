"""Runs the code that has threads under ThreadSanitizer, from the build of the preset `thread`."""

import contextlib
import fcntl
import mmap
import os
import re
import subprocess
from pathlib import Path

import pytest

import local_cluster
from campaign.faults import inject_fault
from campaign.recorded_load import RecordedLoad
from http_client import send_request
from local_cluster import publish_files, run_wutong, verify_files
from posix_support import run_command

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build-thread"
REPORT_SEPARATOR = 18 * "="
# A symbolizer would stall the node for longer than its lease. Pass the offsets to addr2line.
SANITIZER_OPTIONS = "exitcode=0 symbolize=0"

pytestmark = pytest.mark.skipif(not BUILD_DIRECTORY.exists(), reason="scripts/test.sh builds it")


def is_finding(report):
    # The sanitizer identifies a descriptor by its number, but some threads have their own tables.
    if "Location is file descriptor" in report:
        return False
    # These libraries are not instrumented, so the guards of their static variables are invisible.
    accesses = report.split("\n\n")[:2]
    if "data race" in report and all(re.search(r"\(lib(cpp-httplib|ssl|crypto)\.so", stack)
                                     for stack in accesses):
        return False
    return bool(re.search("ThreadSanitizer:(?! reported)", report))


@contextlib.contextmanager
def collect_reports(directory, monkeypatch):
    """Yields a list that afterwards has the reports of all processes that the block started."""
    monkeypatch.setenv("TSAN_OPTIONS", f"log_path={directory}/report {SANITIZER_OPTIONS}")
    reports = []
    try:
        yield reports
    finally:
        for path in directory.glob("report.*"):
            reports += filter(is_finding, path.read_text().split(REPORT_SEPARATOR))
        print(*reports)


def test_sanitizer_reports_planted_race(tmp_path, monkeypatch):
    source = "#include <thread>\nint count;\nint main() { std::jthread t([] { ++count; });++count;}"
    subprocess.run(["clang++-19", "-std=c++20", "-fsanitize=thread", "-xc++", "-", "-o",
                    tmp_path / "race"], input=source, text=True, check=True)
    with collect_reports(tmp_path, monkeypatch) as reports:
        for _ in range(20):  # The sanitizer can miss two simultaneous accesses.
            subprocess.run([tmp_path / "race"], timeout=60)
    assert any("data race" in report for report in reports)


@pytest.mark.parametrize("name", sorted(path.name for path in BUILD_DIRECTORY.glob("tests/*_test")))
def test_unit_tests_have_no_data_race(tmp_path, monkeypatch, name):
    with collect_reports(tmp_path, monkeypatch) as reports:
        # HeapTest measures the allocators that the sanitizer replaces.
        output = run_command(BUILD_DIRECTORY / "tests" / name, "--gtest_filter=-*HeapTest*",
                             timeout=600)
    assert "[  PASSED  ]" in output
    assert len(reports) == 0


def increment_mapped_counter(path):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        fcntl.flock(file, fcntl.LOCK_EX)
        pages[0] += 1
        fcntl.flock(file, fcntl.LOCK_UN)


def test_nodes_have_no_data_race(create_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(local_cluster, "WUTONG", BUILD_DIRECTORY / "wutong")
    # The nodes report to their logs. With `log_path`, the first report opens a descriptor, whose
    # number means another file in each thread that has its own table.
    monkeypatch.setenv("TSAN_OPTIONS", SANITIZER_OPTIONS)
    cluster = create_cluster()
    with collect_reports(tmp_path, monkeypatch) as reports:
        (cluster.mounts[0] / "counter").write_bytes(bytes(1))
        (cluster.mounts[0] / "shot").mkdir()
        load = RecordedLoad(cluster, clients_per_node=1)
        with load.run_clients():
            files = publish_files(cluster.mounts[0] / "shot", "frame")
            for index, mount in 3 * list(enumerate(cluster.mounts)):
                increment_mapped_counter(mount / "counter")
                verify_files(mount / "shot", files)
                subprocess.run(["sync", "--file-system", mount], check=True, timeout=60)
                for path in ("/metrics", "/api/overview"):
                    assert send_request(cluster.get_web_url(index), path)[0] == 200
            with load.record_fault("pause", [2]):
                inject_fault(cluster, "pause", [2], seconds=5)
        assert load.check_results(), load.failure_summary
        assert (cluster.mounts[1] / "counter").read_bytes() == bytes([9])
        run_wutong("rm", "-r", cluster.mounts[1] / "shot")
        assert "shot" not in os.listdir(cluster.mounts[2])
        cluster.stop()
        for index in range(cluster.node_count):
            reports += filter(is_finding, cluster.read_log(index).split(REPORT_SEPARATOR))
    assert len(reports) == 0
