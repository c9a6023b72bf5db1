"""Runs the scripts in the subdirectories. Each reproduces one bug. See docs/testing.md."""

import fnmatch
import os
import re
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
OLD_PROGRAM = Path(os.environ.get("OLD_WUTONG", PROJECT_DIRECTORY / "build/wutong-0.1.0"))
LISTS = tomllib.loads((SCRIPT_DIRECTORY / "lists.toml").read_text())
SCRIPTS = {path.stem: path for path in sorted(SCRIPT_DIRECTORY.glob("*/*"))
           if path.is_file() and os.access(path, os.X_OK)}
TIMEOUT_SECONDS = 420

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="creates namespaces and mounts")


@dataclass
class Outcome:
    exit_code: int
    output: str

    def get_last_line(self):
        return (self.output.strip().splitlines() or [""])[-1]

    def has_verdict(self):
        """An uncaught exception also exits with 1."""
        return self.exit_code in (0, 1) and "expected " in self.get_last_line()


def run_script(name):
    # Unlike a pipe, a file does not wait for a process that the script has left behind.
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.run(
            ["timeout", "--signal=INT", "--kill-after=60", str(TIMEOUT_SECONDS), SCRIPTS[name]],
            stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=PROJECT_DIRECTORY,
            env=os.environ | {"OLD_WUTONG": str(OLD_PROGRAM), "PYTHONDONTWRITEBYTECODE": "1"})
        output.seek(0)
        return Outcome(process.returncode, output.read())


def can_run_script(name):
    return name not in LISTS["needs_old_program"] or OLD_PROGRAM.exists()


def test_lists_name_existing_scripts():
    assert {name for names in LISTS.values() for name in names} - set(SCRIPTS) == set()
    assert set(LISTS["open"]) & set(LISTS["has_quicker_test"]) == set()


def test_quicker_tests_exist():
    test_names = []
    for path in (PROJECT_DIRECTORY / "src").rglob("*_test.cc"):
        name_pairs = re.findall(r"^TEST\w*\((\w+),\s*(\w+)", path.read_text(), re.MULTILINE)
        test_names += map(".".join, name_pairs)
    for path in SCRIPT_DIRECTORY.parent.glob("test_*.py"):
        test_names += re.findall(r"^def (test_\w+)", path.read_text(), re.MULTILINE)
    assert [pattern for pattern in LISTS["has_quicker_test"].values()
            if not fnmatch.filter(test_names, pattern)] == []


@pytest.mark.parametrize("name", SCRIPTS)
def test_promise_is_kept(name):
    if not can_run_script(name):
        pytest.skip(f"needs release 0.1.0 at {OLD_PROGRAM}; run scripts/build-releases.sh")
    outcome = run_script(name)
    print(outcome.output[-10_000:])
    if name in LISTS["open"]:
        if not outcome.has_verdict():
            pytest.skip(f"{name} could not set up its case: {outcome.get_last_line()}")
        if outcome.exit_code != 0:  # Not strict, because a script can miss its race.
            pytest.xfail(outcome.get_last_line())
    assert outcome.has_verdict() and outcome.exit_code == 0, outcome.get_last_line()
