"""Clients that contend, as several users, for the same few names of a small directory tree.

All clients derive the current round from the clock. Each round uses the next of TREE_COUNT trees,
which has been unchanged for long enough to be cached. A round consists of time slots, at whose
start all clients make their calls.

Each creation runs with a unique group id, so `st_gid` identifies an inode.
"""

import contextlib
import operator
import os
import random
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from posix_support import libc, rename_with_flags

from .history import Operation, Recorder
from .starvation import call_starved
from .tree_model import RENAME_EXCHANGE, RENAME_NOREPLACE, ROOT_MODE

TREES_DIRECTORY = "trees"
TREE_COUNT = 12
TREE_PATHS = [f"{TREES_DIRECTORY}/{index}" for index in range(TREE_COUNT)]
ROUND_SECONDS = 0.25
SLOT_SECONDS = 0.006
MAX_JITTER_SECONDS = 0.0004
CALLS_PER_SLOT = 8
USERS = (0, 2001, 2002)
NAME_WEIGHTS = {"a": 6, "b": 6, "c": 6, "a/a": 3, "a/b": 3, "b/a": 3, "b/b": 3, "c/a": 2, "c/b": 2,
                "a/a/a": 1, "a/a/b": 1}
DIRECTORY_MODES = (0o777, 0o777, 0o1777, 0o1777, 0o755, 0o700)
FILE_MODES = (0o666, 0o644, 0o600)
READ_WEIGHTS = {"stat": 14, "open": 4, "list": 4}
DURABLE_CHANGE_WEIGHTS = {"rename": 30, "mkdir": 9, "mknod": 2, "symlink": 1, "link": 10,
                          "unlink": 16, "rmdir": 14, "chmod": 5, "chown": 6}
# A fault can undo these after their own node has seen them.
BUFFERED_CHANGE_WEIGHTS = {"create": 3, "open_or_create": 2}


def create_trees(root: Path) -> None:
    for path in (".", TREES_DIRECTORY, *TREE_PATHS):
        (root / path).mkdir(exist_ok=True)
        (root / path).chmod(ROOT_MODE)


@contextlib.contextmanager
def switch_credentials(user: int, group: int) -> Iterator[None]:
    """Affects the file accesses of the calling thread, whose process must run as root."""
    libc.setfsgid(group)
    libc.setfsuid(user)
    try:
        yield
    finally:
        libc.setfsuid(0)
        libc.setfsgid(0)


def open_and_identify(path: str, flags: int, mode: int = 0) -> int:
    descriptor = os.open(path, flags | os.O_NOFOLLOW, mode)
    try:
        return os.fstat(descriptor).st_gid
    finally:
        os.close(descriptor)


def get_attributes(path: str) -> list[int]:
    status = os.lstat(path)
    return [status.st_gid, status.st_mode, status.st_uid]


def run_call(recorder: Recorder, tree: str, kind: str, arguments: dict[str, Any]) -> Operation:
    path, target = f"{tree}/{arguments['entry']}", f"{tree}/{arguments.get('target')}"
    mode, flags = arguments.get("mode", 0), arguments.get("flags", 0)
    functions: dict[str, Callable[[], Any]] = {
        "mkdir": lambda: os.mkdir(path, mode),
        "mknod": lambda: os.mknod(path, mode),
        "create": lambda: open_and_identify(path, flags | os.O_CREAT | os.O_EXCL, mode),
        "open_or_create": lambda: open_and_identify(path, flags | os.O_CREAT, mode),
        "symlink": lambda: os.symlink("absent", path),
        "link": lambda: os.link(path, target, follow_symlinks=False),
        "unlink": lambda: os.unlink(path),
        "rmdir": lambda: os.rmdir(path),
        "rename": lambda: rename_with_flags(path.encode(), target.encode(), flags),
        "chmod": lambda: os.chmod(path, mode),
        "chown": lambda: os.lchown(path, arguments["owner"], -1),
        "open": lambda: open_and_identify(path, flags),
        "stat": lambda: get_attributes(path),
        "count_links": lambda: os.lstat(path).st_nlink,
        "list": lambda: os.path.basename(path) in os.listdir(os.path.dirname(path))}

    def call_function() -> Any:
        result = functions[kind]()
        return arguments.get("inode") if result is None else result

    with switch_credentials(arguments["user"], arguments.get("inode", 0)):
        return recorder.run_operation(kind, tree, call_function, **arguments)


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - time.time()))


def draw_names(generator: random.Random, count: int) -> list[str]:
    return generator.choices(list(NAME_WEIGHTS), list(NAME_WEIGHTS.values()), k=count)


def draw_call(generator: random.Random, weights: dict[str, int], name: str,
              target: str) -> tuple[str, dict[str, Any]]:
    """Returns the `kind` and `arguments` of `run_call`."""
    [kind] = generator.choices(*zip(*weights.items()))
    arguments: dict[str, Any] = {"entry": name, "user": generator.choice((0, *USERS))}
    if kind in ("mkdir", "mknod", "symlink", *BUFFERED_CHANGE_WEIGHTS):
        modes = {"mkdir": DIRECTORY_MODES, "symlink": (0o777,)}.get(kind, FILE_MODES)
        arguments |= {"mode": generator.choice(modes), "inode": random.randrange(1 << 16, 1 << 31)}
    if kind in ("open", "create"):
        arguments["flags"] = generator.choice([os.O_RDONLY, os.O_WRONLY])
    elif kind == "open_or_create":
        arguments["flags"] = os.O_WRONLY
    elif kind == "link":
        arguments |= {"target": target, "user": 0}  # Exempt from fs.protected_hardlinks.
    elif kind == "rename":
        arguments |= {"target": target,
                      "flags": generator.choice([0, 0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE])}
    elif kind == "chmod":
        arguments["mode"] = generator.choice(DIRECTORY_MODES)
    elif kind == "chown":
        arguments["owner"] = generator.choice(USERS)
    return kind, arguments


class TreeClient:
    def __init__(self, recorder: Recorder, expects_faults: bool) -> None:
        os.umask(0)
        self._recorder = recorder
        self._weights = READ_WEIGHTS | DURABLE_CHANGE_WEIGHTS
        if not expects_faults:
            self._weights |= BUFFERED_CHANGE_WEIGHTS
        if int(Path("/proc/sys/fs/protected_regular").read_text()) != 0:
            self._weights.pop("open_or_create", None)  # The model lacks that sysctl's refusals.

    def run_step(self) -> None:
        """Waits for the next round, and runs it."""
        round_index = int(time.time() / ROUND_SECONDS) + 1
        start, tree = round_index * ROUND_SECONDS, TREE_PATHS[round_index % TREE_COUNT]
        sleep_until(start)
        is_synchronized = random.Random(round_index).random() < 0.7
        while time.time() < start + 0.9 * ROUND_SECONDS and not self._recorder.is_disconnected:
            slot_index = int(time.time() / SLOT_SECONDS) + 1
            (self._race_for_names if is_synchronized else self._run_calls)(tree, slot_index)
        if random.random() < 0.2:
            self._empty_directory(tree, random.choice("abc"))

    def _race_for_names(self, tree: str, slot_index: int) -> None:
        """All clients choose the same two names, and many of them the same calls."""
        shared_generator = random.Random(slot_index)
        target, *sources = draw_names(shared_generator, 4)
        for source in sources:
            if not run_call(self._recorder, tree, "stat", {"entry": source, "user": 0}).error:
                break
        generator = shared_generator if random.random() < 0.5 else random.Random()
        calls = [draw_call(generator, self._weights, *names)
                 for names in ((source, target), (source, target), (target, source))]
        sleep_until(slot_index * SLOT_SECONDS + random.uniform(0, MAX_JITTER_SECONDS))
        for call in calls:
            run_call(self._recorder, tree, *call)

    def _run_calls(self, tree: str, slot_index: int) -> None:
        sleep_until(slot_index * SLOT_SECONDS)
        generator = random.Random()
        for _ in range(CALLS_PER_SLOT):
            call = draw_call(generator, self._weights, *draw_names(generator, 2))
            invoke = call_starved if generator.random() < 0.01 else operator.call
            invoke(run_call, self._recorder, tree, *call)

    def _empty_directory(self, tree: str, name: str) -> None:
        """Renames move entries to depths at which no drawn call could remove them."""
        for directory, subdirectories, files in os.walk(f"{tree}/{name}", topdown=False):
            for child in subdirectories + files:
                run_call(self._recorder, tree, "unlink" if child in files else "rmdir",
                         {"entry": f"{directory}/{child}".removeprefix(f"{tree}/"), "user": 0})


def read_trees(recorder: Recorder) -> None:
    """Records every name and link count. No client may be running: a local file system changes a
    link count before or after the name."""
    for tree in TREE_PATHS:
        names = set(NAME_WEIGHTS)
        for directory, subdirectories, files in os.walk(tree):
            for child in subdirectories + files:
                names.add(name := f"{directory}/{child}".removeprefix(f"{tree}/"))
                if child in files:
                    run_call(recorder, tree, "count_links", {"entry": name, "user": 0})
        for name in sorted(names):
            for kind in ("stat", "list"):
                run_call(recorder, tree, kind, {"entry": name, "user": 0})
