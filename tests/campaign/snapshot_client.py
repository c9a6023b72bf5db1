"""Takes, reads and deletes snapshots of the campaign's tree while its clients change it.

The nodes learn of a snapshot within milliseconds of each other, and the other clients' calls are
too slow to resolve that. So during each creation, a *probe* on every node changes an attribute of
its own file without a pause. Most snapshots are taken only to compare these files.
"""

import contextlib
import errno
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from local_cluster import run_wutong

from .client_processes import run_steps
from .contents import MIN_SIZE, create_version
from .file_calls import FileCalls
from .history import Operation, Recorder, load_operations
from .workload import PERIOD_SECONDS, QUIET_DIRECTORIES

CREATE_SNAPSHOT = "create_snapshot"
DELETE_SNAPSHOT = "delete_snapshot"
MAX_SNAPSHOT_COUNT = 3
MAX_CREATION_INTERVAL = 0.5
RETRY_INTERVAL = 0.2
PROBE_SNAPSHOT_COUNT = 10  # Before each snapshot whose tree is read.
PROBE_PREFIX = "modes/probe"
PROBE_POLL_INTERVAL = 0.005
# These are listed, and their files are read.
FILE_DIRECTORIES = ("hot", "modes", "watched", "temporary", *QUIET_DIRECTORIES)
RECENT_FRAME_COUNT = 30  # Of each shot.


class SnapshotRecorder(Recorder):
    """Adds the argument `snapshot` to each operation."""

    def __init__(self, directory: Path, node: int, snapshot: str) -> None:
        super().__init__(directory, node)
        self._snapshot = snapshot

    def run_operation(self, name: str, path: str, call: Callable[[], Any],
                      **arguments: Any) -> Operation:
        return super().run_operation(name, path, call, snapshot=self._snapshot, **arguments)


@contextlib.contextmanager
def enter_snapshot(root: Path, name: str, mount_point: Path) -> Iterator[None]:
    """Changes into the snapshot's copy of `root`. A new mount has nothing cached."""
    try:
        if run_wutong("snapshot", "mount", root.parent, mount_point, check=False).returncode != 0:
            raise OSError(errno.EIO, f"cannot mount the snapshots of {root.parent}")
        os.chdir(mount_point / name / root.name)
        yield
    finally:
        os.chdir("/")
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True, timeout=60)


def read_tree(calls: FileCalls, creation_time: float) -> None:
    """Reads what the clients were changing at `creation_time`. Repeats the same calls each time."""
    def list_paths(directory: str) -> list[str]:
        names = calls.list_directory(directory).result or []
        return [f"{directory}/{name}" for name in sorted(names)]

    def is_recent(path: str) -> bool:
        period = os.path.basename(path).split(".")[0]
        return period.isdigit() and abs(int(period) - int(creation_time / PERIOD_SECONDS)) <= 1

    list_paths("exclusive")
    for path in itertools.chain.from_iterable(map(list_paths, FILE_DIRECTORIES)):
        calls.read_file(path)
        calls.stat_path(path)
        if path.startswith("modes/"):
            calls.get_xattr(path)
    for directory in list_paths("owned"):
        list_paths(directory)
        list_paths(f"{directory}/parent")
        calls.read_file(f"{directory}/rewritten")
    for path in list_paths("sizes"):
        calls.stat_path(path)
    for path in filter(is_recent, list_paths("logs")):
        calls.read_log(path)
    for shot in filter(is_recent, list_paths("frames")):
        for path in list_paths(shot)[:RECENT_FRAME_COUNT]:
            calls.read_file(path)


class SnapshotClient:
    """Uses a random node for each command. `roots` has the tree's path on each node."""

    def __init__(self, roots: list[Path], directory: Path) -> None:
        """Creates `directory` for its record and its mount point."""
        self.record_directory = directory / "record"
        self._mount_point = directory / "mount"
        self._roots = roots
        self.record_directory.mkdir(parents=True)
        self._mount_point.mkdir()
        self._is_creating = multiprocessing.RawValue("b", False)

    def create_probe_files(self, live_record_directory: Path) -> None:
        os.chdir(self._roots[0])
        calls = FileCalls(Recorder(live_record_directory, 0))
        for node in range(len(self._roots)):
            version = create_version(random.Random(), MIN_SIZE)
            assert not calls.publish_file(f"{PROBE_PREFIX}{node}", version).error

    def run_probe(self, live_record_directory: Path, node: int,
                  is_finished: Callable[[], bool]) -> None:
        calls = FileCalls(recorder := Recorder(live_record_directory, node))
        path, generator = f"{PROBE_PREFIX}{node}", random.Random()

        def run_step() -> None:
            if self._is_creating.value:
                calls.set_xattr(path, create_version(generator, MIN_SIZE))
            else:
                time.sleep(PROBE_POLL_INTERVAL)
                # Otherwise, an idle probe would keep a dead mount until after its node's fault.
                recorder.is_disconnected = not os.access(".", os.X_OK)

        while not is_finished():
            run_steps(self._roots[node], recorder, run_step, is_finished)

    def take_snapshots(self, is_finished: Callable[[], bool]) -> None:
        creations: list[Operation] = []
        for number in itertools.count():
            time.sleep(random.uniform(0, MAX_CREATION_INTERVAL))
            if is_finished():
                return
            for index in range(PROBE_SNAPSHOT_COUNT):
                creation = self._create_snapshot(f"probe{number}.{index}")
                self._read_snapshot(creation, reads_tree=False)
                self._change_snapshot(DELETE_SNAPSHOT, creation.path)
            creations.append(self._create_snapshot(f"tree{number}"))
            self._read_snapshot(creations[-1])
            if len(creations) > MAX_SNAPSHOT_COUNT:
                creation = creations.pop(random.randrange(MAX_SNAPSHOT_COUNT))
                self._read_snapshot(creation)
                self._change_snapshot(DELETE_SNAPSHOT, creation.path)

    def verify_snapshots(self) -> None:
        """Reads each remaining snapshot again."""
        operations = load_operations(self.record_directory)
        deleted_names = {item.path for item in operations if item.name == DELETE_SNAPSHOT}
        for operation in operations:
            if operation.name == CREATE_SNAPSHOT and operation.path not in deleted_names:
                self._read_snapshot(operation)

    def _create_snapshot(self, name: str) -> Operation:
        self._is_creating.value = True
        creation = self._change_snapshot(CREATE_SNAPSHOT, name)
        self._is_creating.value = False
        return creation

    def _change_snapshot(self, operation_name: str, name: str) -> Operation:
        """Repeats the command until its effect shows, because its node can fail meanwhile."""
        command, final_states = (("create", ["ready"]) if operation_name == CREATE_SNAPSHOT
                                 else ("delete", ["deleting", None]))

        def run_command() -> None:
            while True:
                mount = random.choice(self._roots).parent
                if run_wutong("snapshot", command, mount, name, check=False).returncode == 0:
                    return
                listing = run_wutong("snapshot", "list", mount, "--json", check=False)
                if listing.returncode == 0:
                    states = {item["name"]: item["state"] for item in json.loads(listing.stdout)}
                    if states.get(name) in final_states:
                        return
                time.sleep(RETRY_INTERVAL)

        recorder = SnapshotRecorder(self.record_directory, 0, name)
        return recorder.run_operation(operation_name, name, run_command)

    def _read_snapshot(self, creation: Operation, reads_tree: bool = True) -> None:
        """Tries other nodes until one has mounted the snapshot."""
        while True:
            node = random.randrange(len(self._roots))
            recorder = SnapshotRecorder(self.record_directory, node, creation.path)
            with contextlib.ExitStack() as stack:
                context = enter_snapshot(self._roots[node], creation.path, self._mount_point)
                if not recorder.run_operation(
                        "mount", ".", lambda: stack.enter_context(context)).error:
                    calls = FileCalls(recorder)
                    for index in range(len(self._roots)):
                        calls.get_xattr(f"{PROBE_PREFIX}{index}")
                    if reads_tree:
                        read_tree(calls, creation.start)
                    return
            time.sleep(RETRY_INTERVAL)
