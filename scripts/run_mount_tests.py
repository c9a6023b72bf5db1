"""Runs the pytest files and the reproductions from one queue, the longest first.

Each job is one pytest process, which writes NAME.log and NAME.xml into REPORT_DIRECTORY. The
measured times go to durations.json there; copy that to tests/ to update the order.
"""

import argparse
import fnmatch
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[1]
TEST_DIRECTORY = PROJECT_DIRECTORY / "tests"
SCRIPT_DIRECTORY = TEST_DIRECTORY / "reproductions"
SCRIPT_TEST_FILE = "tests/reproductions/test_reproductions.py"
SCRIPT_TEST = f"{SCRIPT_TEST_FILE}::test_promise_is_kept"
CORE_COUNT = len(os.sched_getaffinity(0))
# The cores that a job reserves. A reproduction mostly waits for timeouts.
CORES_PER_SCRIPT = 1.0
CORES_PER_FILE = 1.5
CORES_PER_GUEST = 4.0
MAX_GUEST_COUNT = 2
NEW_JOB_SECONDS = 60
JOB_TIMEOUT_SECONDS = 1800
MAX_PRINTED_LOG_SIZE = 30_000


@dataclass(frozen=True)
class Job:
    name: str
    pytest_arguments: list[str]
    core_count: float
    runs_alone: bool = False
    uses_guest: bool = False

    def get_report_path(self, report_directory: Path, suffix: str) -> Path:
        return report_directory / (re.sub(r"\W+", "_", self.name) + suffix)


def list_file_jobs() -> list[Job]:
    schedule = tomllib.loads((TEST_DIRECTORY / "schedule.toml").read_text())
    jobs = [Job(name, [f"tests/{name}"], CORE_COUNT, runs_alone=True)
            for name in schedule["runs_alone"]]
    deselections = [f"--deselect={job.pytest_arguments[0]}" for job in jobs]
    for path in sorted(TEST_DIRECTORY.glob("test_*.py")):
        uses_guest = path.name in schedule["uses_guest"]
        core_count = schedule["core_counts"].get(
            path.name, CORES_PER_GUEST if uses_guest else CORES_PER_FILE)
        jobs.append(Job(path.name, [f"tests/{path.name}", *deselections], core_count,
                        uses_guest=uses_guest))
    return jobs


def list_script_jobs() -> list[Job]:
    lists = tomllib.loads((SCRIPT_DIRECTORY / "lists.toml").read_text())
    core_counts = tomllib.loads((TEST_DIRECTORY / "schedule.toml").read_text())["core_counts"]
    is_full = os.environ.get("WUTONG_FULL_SIZE") == "1"
    omitted_names = [] if is_full else [*lists["open"], *lists["has_quicker_test"]]
    jobs = [Job("test_reproductions.py", [SCRIPT_TEST_FILE, f"--deselect={SCRIPT_TEST}"], 1)]
    for path in sorted(SCRIPT_DIRECTORY.glob("*/*")):
        name = path.stem
        if not path.is_file() or not os.access(path, os.X_OK) or name in omitted_names:
            continue
        uses_guest = name in lists["uses_guest"]
        core_count = core_counts.get(name, CORES_PER_GUEST if uses_guest else CORES_PER_SCRIPT)
        jobs.append(Job(name, [f"{SCRIPT_TEST}[{name}]"], core_count, name in lists["runs_alone"],
                        uses_guest))
    return jobs


class JobQueue:
    def __init__(self, report_directory: Path) -> None:
        self.durations: dict[str, int] = {}
        self.failed_jobs: list[Job] = []
        self._report_directory = report_directory
        self._running: dict[int, tuple[Job, subprocess.Popen[bytes], float]] = {}

    def run_jobs(self, jobs: list[Job]) -> None:
        """Starts `jobs` in their order."""
        waiting_jobs = list(jobs)
        while waiting_jobs or self._running:
            if job := self._select_job(waiting_jobs):
                waiting_jobs.remove(job)
                self._start_job(job)
            else:
                self._wait_for_job(len(jobs))

    def _select_job(self, waiting_jobs: list[Job]) -> Job | None:
        running_jobs = [job for job, _, _ in self._running.values()]
        allows_guest = sum(job.uses_guest for job in running_jobs) < MAX_GUEST_COUNT
        free_core_count = CORE_COUNT - sum(job.core_count for job in running_jobs)
        job = next((job for job in waiting_jobs if allows_guest or not job.uses_guest), None)
        if job and running_jobs and (job.runs_alone or job.core_count > free_core_count):
            return None
        return job

    def _start_job(self, job: Job) -> None:
        report_path = job.get_report_path(self._report_directory, ".xml")
        # Unlike a pipe, a file does not wait for a process that the job has left behind.
        with job.get_report_path(self._report_directory, ".log").open("w") as log:
            process = subprocess.Popen(
                ["timeout", "--foreground", "--signal=INT", "--kill-after=60",
                 str(JOB_TIMEOUT_SECONDS), sys.executable, "-m", "pytest", "-rsf", "--rootdir=.",
                 "-p", "no:cacheprovider", f"--junitxml={report_path}", *job.pytest_arguments],
                cwd=PROJECT_DIRECTORY, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self._running[process.pid] = job, process, time.monotonic()

    def _wait_for_job(self, job_count: int) -> None:
        status = os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
        assert status is not None
        job, process, start_time = self._running.pop(status.si_pid)
        self.durations[job.name] = round(time.monotonic() - start_time)
        if process.wait() != 0:
            self.failed_jobs.append(job)
        print(f"[{len(self.durations)}/{job_count}] {'FAILED' if process.returncode else 'ok'} "
              f"{job.name} ({self.durations[job.name]} s)", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_directory", metavar="REPORT_DIRECTORY", type=Path)
    parser.add_argument("patterns", metavar="PATTERN", nargs="*", default=["*"],
                        help="a glob that selects jobs by name")
    arguments = parser.parse_args()
    jobs_by_name = {job.name: job for job in list_file_jobs() + list_script_jobs()}
    names: set[str] = set()
    for pattern in arguments.patterns:
        names.update(fnmatch.filter(jobs_by_name, pattern)
                     or parser.error(f"PATTERN {pattern!r} matches no job"))
    durations = json.loads((TEST_DIRECTORY / "durations.json").read_text())
    jobs = sorted((jobs_by_name[name] for name in names), key=lambda job: (
        job.runs_alone, not job.uses_guest, -durations.get(job.name, NEW_JOB_SECONDS), job.name))
    if any(job.uses_guest for job in jobs):
        # Downloads the guest's kernel once. A failure shows in the jobs that need it.
        subprocess.run([PROJECT_DIRECTORY / "scripts/run-on-debian-kernel.sh"], timeout=600)

    report_directory = arguments.report_directory.resolve()
    report_directory.mkdir(parents=True, exist_ok=True)
    queue = JobQueue(report_directory)
    queue.run_jobs(jobs)
    (report_directory / "durations.json").write_text(
        json.dumps(queue.durations, indent=0, sort_keys=True) + "\n")
    for job in queue.failed_jobs:
        log = job.get_report_path(report_directory, ".log").read_text(errors="replace")
        print(f"--- Log of {job.name}", log[:MAX_PRINTED_LOG_SIZE], sep="\n")
    for job in queue.failed_jobs:
        print(f"FAILED {job.name}")
    return int(bool(queue.failed_jobs))


if __name__ == "__main__":
    sys.exit(main())
