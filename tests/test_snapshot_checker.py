"""The campaign's snapshot checker accepts each cut, and rejects planted violations."""

import pytest

from campaign.contents import PARTIAL
from campaign.history import NO_REPLY, Fault, Operation
from campaign.snapshot_checker import find_snapshot_violations
from campaign.snapshot_client import CREATE_SNAPSHOT

OLD, NEW = "00000000000a:100", "00000000000b:200"
START, END = 10, 20  # Of the snapshot's creation.


def make_change(start, name, path, error=None, **arguments):
    return Operation(0, name, path, start, start + 1, arguments, error=error)


def make_read(path, result, name="read", error=None):
    """A `result` of None is ENOENT, unless `error` is set."""
    return Operation(1, name, path, 30, 31, {"snapshot": "s"}, result,
                     error or ("ENOENT" if result is None else None))


def list_kinds(changes, reads, faults=()):
    creation = Operation(0, CREATE_SNAPSHOT, "s", START, END, {"snapshot": "s"})
    return {item.kind for item in find_snapshot_violations([creation, *reads], changes, faults)}


def publish_file(start, path="d/a", version=OLD, error=None):
    return make_change(start, "publish", path, error, version=version)


def make_listing(*names):
    return make_read("d", list(names), "list")


SEQUENCE = [publish_file(12), publish_file(15, "d/b")]
RENAME = [publish_file(1), publish_file(3, "d/b", NEW),
          make_change(12, "rename", "d/b", target="d/a", version=NEW)]
APPENDS = [make_change(start, "append", "log", line=str(start)) for start in (1, 12, 15)]

VALID_CUTS = {
    "before_both": (SEQUENCE, [make_listing()]),
    "between": (SEQUENCE, [make_listing("a"), make_read("d/a", OLD)]),
    "within_publish": (SEQUENCE, [make_read("d/a", OLD), make_read("d/b", PARTIAL)]),
    "after_both": (SEQUENCE, [make_listing("a", "b")]),
    "concurrent": ([publish_file(12), publish_file(12.5, "d/b")], [make_listing("b")]),
    "unanswered": ([publish_file(1, error=NO_REPLY)], [make_listing()]),
    "before_rename": (RENAME, [make_read("d/a", OLD), make_read("d/b", NEW)]),
    "after_rename": (RENAME, [make_read("d/a", NEW), make_read("d/b", None)]),
    "later_unlink": ([publish_file(1), make_change(22, "unlink", "d/a")], [make_read("d/a", OLD)]),
    "prefix_of_log": (APPENDS, [make_read("log", ["1", "12"], "read_log")]),
}

INVALID_CUTS = {
    "lacks_earlier_file": ([publish_file(1)], [make_listing()]),
    "has_later_file": ([publish_file(22)], [make_listing("a")]),
    "incomplete_earlier_file": ([publish_file(1)], [make_read("d/a", PARTIAL)]),
    "effect_without_cause": (SEQUENCE, [make_listing("b")]),
    "both_names": (RENAME, [make_read("d/a", NEW), make_read("d/b", NEW)]),
    "neither_name": (RENAME, [make_read("d/a", OLD), make_read("d/b", None)]),
    "gap_in_log": (APPENDS, [make_read("log", ["1", "15"], "read_log")]),
    "lacks_earlier_line": (APPENDS, [make_read("log", [], "read_log")]),
    "later_mode": ([publish_file(1), make_change(3, "chmod", "d/a", mode=0o600),
                    make_change(22, "chmod", "d/a", mode=0o640)],
                   [make_read("d/a", [100, 0o640, 1], "stat")]),
}


@pytest.mark.parametrize("name", VALID_CUTS)
def test_accepts_valid_cut(name):
    assert list_kinds(*VALID_CUTS[name]) == set()


@pytest.mark.parametrize("name", INVALID_CUTS)
def test_rejects_invalid_cut(name):
    assert list_kinds(*INVALID_CUTS[name]) == {"snapshot_cut"}


def test_rejects_snapshot_that_changes():
    assert list_kinds(SEQUENCE, [make_listing("a"), make_listing("a", "b")]) == {"snapshot_changed"}


def test_rejects_name_that_nobody_created():
    assert list_kinds(SEQUENCE, [make_listing("c")]) == {"listing"}


def test_only_fault_of_reading_node_excuses_error():
    reads = [make_read("d/a", None, error="EIO")]
    assert list_kinds(SEQUENCE, reads, [Fault("kill", [1], 25, 35)]) == set()
    assert list_kinds(SEQUENCE, reads, [Fault("kill", [0], 25, 35)]) == {"error"}
