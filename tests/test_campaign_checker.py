"""The campaign's checker accepts legal records and rejects a planted violation of each kind."""

import errno
import math
import os
import time

import pytest

from campaign.checker import check_errors, find_violations
from campaign.contents import MIXED, PARTIAL, generate_contents, identify_contents
from campaign.descriptor_calls import poll_contents
from campaign.history import NO_REPLY, XATTR_SUFFIX, Fault, Operation, Recorder, load_operations
from campaign.mappings import copy_memory, map_file
from campaign.report import find_longest_stall

OLD, NEW = "00000000000a:100", "00000000000b:200"
SHORT = "00000000000c:50"
XATTR = "f" + XATTR_SUFFIX


def make_operation(node, start, end, name, path="f", result=None, error=None, **arguments):
    return Operation(node, name, path, start, end, arguments, result, error)


def make_read(node, start, result, path="f", name="read"):
    """A `result` of None is ENOENT."""
    return make_operation(node, start, start + 0.5, name, path, result,
                          "ENOENT" if result is None else None)


def make_stat(node, start, size, mode=0o644, link_count=1, path="f"):
    return make_read(node, start, [size, mode, link_count], path, "stat")


def make_getxattr(node, start, result):
    """A `result` of None is ENODATA."""
    return make_operation(node, start, start + 0.5, "getxattr", XATTR, result,
                          "ENODATA" if result is None else None)


def list_kinds(operations, faults=(), clock_tolerance=0):
    violations = find_violations(operations, list(faults), clock_tolerance)
    return {violation.kind for violation in violations}


PUBLISH = [make_operation(0, 0, 1, "publish", version=OLD)]
REWRITE = [*PUBLISH, make_operation(0, 2, 5, "rewrite", version=NEW)]
UNLINK = [*PUBLISH, make_operation(0, 2, 5, "unlink")]
STAGED = [*PUBLISH, make_operation(0, 1, 2, "publish", "t", version=NEW)]
REPLACE = [*STAGED, make_operation(0, 3, 9, "rename", "t", target="f", version=NEW)]
CRASHED_REPLACE = [*STAGED, make_operation(0, 3, math.inf, "rename", "t", error=NO_REPLY,
                                           target="f", version=NEW)]
EXTEND = [make_operation(0, 0, 1, "create"), make_operation(0, 2, 3, "extend", size=10),
          make_operation(0, 4, 9, "extend", size=20)]
CHMOD = [*PUBLISH, make_operation(0, 2, 3, "chmod", mode=0o600),
         make_operation(0, 4, 5, "chmod", mode=0o640)]
MOVE = [make_operation(0, 0, 1, "mkdir", "a"),
        make_operation(0, 2, 3, "rename", "a", target="b", version=None)]
APPENDS = [make_operation(0, 0, 2, "append", line="a"), make_operation(1, 1, 3, "append", line="b")]
FSYNC = [make_operation(0, 0, 1, "fsync", version=OLD)]
MSYNC = [*PUBLISH, make_operation(0, 2, 5, "msync", version=NEW)]
TRUNCATE = [*PUBLISH, make_operation(0, 2, 5, "truncate", version=SHORT)]
SETXATTR = [make_operation(0, 0, 1, "setxattr", XATTR, version=OLD),
            make_operation(0, 2, 5, "setxattr", XATTR, version=NEW)]
LINKS = [*PUBLISH, make_operation(0, 1, 2, "link", "g", source="f", link_count=2),
         make_operation(0, 3, 9, "link", "h", source="f", link_count=3)]
LOCKED_APPEND = [make_operation(0, 0, 3, "locked_append", result=[1, 2], line="a")]
GROWTH = [make_operation(0, 0, 5, "publish", version=OLD)]
NODE_0_FAULT = Fault("kill", [0], 2, 20)

# Name: the expected kind, a prefix, a legal continuation, and an illegal one.
CASES = {
    "lost file": ("missing", PUBLISH, [make_read(1, 0.6, None)], [make_read(1, 2, None)]),
    "truncated file": ("corrupt", PUBLISH, [make_read(1, 0.6, PARTIAL)],
                       [make_read(1, 2, PARTIAL)]),
    "damaged file": ("corrupt", REWRITE, [make_read(1, 3, MIXED)], [make_read(1, 6, MIXED)]),
    "zeros beside a truncation": ("corrupt", APPENDS, [make_read(1, 4, 0, name="count_zeros")],
                                  [make_read(1, 4, 5, name="count_zeros")]),
    "old contents": ("stale", REWRITE, [make_read(1, 4, OLD)], [make_read(1, 6, OLD)]),
    "future contents": ("stale", REWRITE, [make_read(1, 2, NEW)], [make_read(1, 1.1, NEW)]),
    "unlinked file": ("stale", UNLINK, [make_read(1, 4, OLD)], [make_read(1, 6, OLD)]),
    "old size": ("stale", REPLACE, [make_stat(1, 10, 200)],
                 [make_stat(1, 10, 100)]),
    "old mode": ("stale", CHMOD, [make_stat(1, 6, 100, mode=0o640)],
                 [make_stat(1, 6, 100, mode=0o600)]),
    "old directory name": ("stale", MOVE, [make_stat(1, 4, None, path="b")],
                           [make_stat(1, 4, None, path="a")]),
    "gap in a replacement": ("missing", REPLACE, [make_read(1, 4, OLD)], [make_read(1, 4, None)]),
    "replacement undone": ("stale", REPLACE, [make_read(1, 4, OLD), make_read(2, 5, NEW)],
                           [make_read(1, 4, NEW), make_read(2, 5, OLD)]),
    "rename leaves both names": ("stale", CRASHED_REPLACE,
                                 [make_read(1, 10, NEW), make_read(1, 11, None, "t")],
                                 [make_read(1, 10, NEW), make_read(1, 11, NEW, "t")]),
    "rename leaves neither name": ("stale", CRASHED_REPLACE,
                                   [make_read(1, 10, NEW, "t"), make_read(1, 11, OLD)],
                                   [make_read(1, 10, None, "t"), make_read(1, 11, OLD)]),
    "write after a fence": ("stale", [*CRASHED_REPLACE, make_operation(1, 10, 11, "unlink")],
                            [make_read(1, 12, None)],
                            [make_read(1, 9, NEW), make_read(1, 12, NEW)]),
    "nodes disagree": ("stale", [make_operation(0, 0, 2, "publish", version=OLD),
                                 make_operation(1, 1, 3, "publish", version=NEW)],
                       [make_read(2, 4, OLD), make_read(3, 5, OLD)],
                       [make_read(2, 4, OLD), make_read(3, 5, NEW)]),
    "unlisted file": ("missing", PUBLISH, [make_read(1, 2, ["f"], ".", "list")],
                      [make_read(1, 2, [], ".", "list")]),
    "repeated name": ("listing", PUBLISH, [], [make_read(1, 2, ["f", "f"], ".", "list")]),
    "unknown name": ("listing", PUBLISH, [], [make_read(1, 2, ["f", "g"], ".", "list")]),
    "two creators": ("exclusion", [make_operation(0, 0, 2, "create")],
                     [make_operation(1, 1, 3, "create", error="EEXIST")],
                     [make_operation(1, 1, 3, "create")]),
    "two removers": ("exclusion", [make_operation(0, 0, 1, "mkdir"),
                                   make_operation(0, 2, 4, "rmdir")],
                     [make_operation(1, 3, 5, "rmdir", error="ENOENT")],
                     [make_operation(1, 3, 5, "rmdir")]),
    "lost line": ("append", APPENDS, [make_read(2, 2.5, ["a"], name="read_log")],
                  [make_read(2, 4, ["a"], name="read_log")]),
    "repeated line": ("append", APPENDS, [], [make_read(2, 4, ["a", "b", "a"], name="read_log")]),
    "reordered lines": ("append", [*APPENDS, make_read(2, 4, ["b", "a"], name="read_log")], [],
                        [make_read(2, 5, ["a", "b"], name="read_log")]),
    "changed open file": ("open_file", UNLINK,
                          [make_operation(1, 6, 7, "read_open", result=OLD, version=OLD)],
                          [make_operation(1, 6, 7, "read_open", result=MIXED, version=OLD)]),
    "lost open file": ("error", UNLINK,
                       [make_operation(0, 30, 31, "read_open", error="ESTALE", open_time=1)],
                       [make_operation(1, 30, 31, "read_open", error="ESTALE", open_time=1)]),
    "error elsewhere": ("error", [], [make_operation(0, 3, 4, "create", error="EIO")],
                        [make_operation(1, 3, 4, "create", error="EIO")]),
    "error without an open file": ("error", [],
                                   [make_operation(0, 3, 4, "mkdir", error="ENOTCONN")],
                                   [make_operation(0, 3, 4, "mkdir", error="ESTALE")]),
    "rename that only its node has seen": ("stale", CRASHED_REPLACE,
                                           [make_read(0, 4, OLD), make_read(1, 10, OLD)],
                                           [make_read(0, 4, NEW), make_read(1, 10, OLD)]),
    "ESTALE after a move": ("error", MOVE, [],
                            [make_operation(1, 4, 5, "stat", "b", error="ESTALE")]),
    "size that a peer has seen replaced": (
        "stale", [*EXTEND, make_stat(1, 5, 20)],
        [make_stat(0, 4.2, 10)], [make_stat(0, 6, 10)]),
    "error after recovery": ("error", [], [], [make_operation(0, 21, 22, "create", error="EIO")]),
    "false ENOENT on a faulty node": ("error", PUBLISH, [], [
        make_operation(0, 3, 4, "chmod", error="ENOENT", mode=0o600)]),
    "data lost after fsync": ("corrupt", FSYNC, [make_read(1, 0.6, PARTIAL)],
                              [make_read(1, 2, PARTIAL)]),
    "stores lost after msync": ("stale", MSYNC, [make_read(1, 4, OLD)], [make_read(1, 6, OLD)]),
    "some stores lost after msync": ("corrupt", MSYNC, [make_read(1, 4, MIXED)],
                                     [make_read(1, 6, MIXED)]),
    "failed close after fsync": ("error", FSYNC,
                                 [make_operation(0, 30, 31, "close", error="EIO", open_time=0)],
                                 [make_operation(1, 30, 31, "close", error="EIO", open_time=0)]),
    "truncation undone": ("stale", TRUNCATE, [make_read(1, 4, NEW), make_read(1, 6, SHORT)],
                          [make_read(1, 6, OLD)]),
    "size in the middle of a truncation": ("stale", TRUNCATE, [make_stat(1, 3, 50)],
                                           [make_stat(1, 3, 70)]),
    "hole partly punched at a crash": (
        "stale", [*PUBLISH, make_operation(0, 2, 5, "punch", error="ENOTCONN", version=NEW)],
        [make_read(1, 6, NEW)], [make_read(1, 6, SHORT)]),
    "old extended attribute": ("stale", SETXATTR, [make_getxattr(1, 4, OLD)],
                               [make_getxattr(1, 6, OLD)]),
    "torn extended attribute": ("corrupt", SETXATTR, [], [make_getxattr(1, 4, MIXED)]),
    "lost extended attribute": ("missing", [*SETXATTR,
                                            make_operation(0, 7, 8, "removexattr", XATTR)],
                                [make_getxattr(1, 9, None)], [make_getxattr(1, 6, None)]),
    "old link count": ("stale", LINKS, [make_stat(1, 10, 100, link_count=3)],
                       [make_stat(1, 10, 100, link_count=2)]),
    "link without its count": ("stale", [*LINKS, make_stat(1, 4, 100, path="h")],
                               [make_stat(2, 5, 100, link_count=3)],
                               [make_stat(2, 5, 100, link_count=2)]),
    "two lock holders": ("lock", LOCKED_APPEND,
                         [make_operation(1, 0, 4, "locked_append", result=[2.5, 3], line="b")],
                         [make_operation(1, 0, 4, "locked_append", result=[1.5, 3], line="b")]),
    "write lost after an unlock": ("append", LOCKED_APPEND, [make_read(1, 2, [], name="read_log")],
                                   [make_read(1, 4, [], name="read_log")]),
    "zeros in a growing file": ("corrupt", GROWTH, [make_read(0, 1, PARTIAL, name="follow")],
                                [make_read(0, 1, MIXED, name="follow")]),
    "follower at an old size": ("corrupt", GROWTH, [make_read(1, 6, OLD, name="follow")],
                                [make_read(1, 6, PARTIAL, name="follow")]),
}


@pytest.mark.parametrize("name", CASES)
def test_checker_tells_planted_violation_from_legal_record(name):
    expected_kind, prefix, legal, illegal = CASES[name]
    assert list_kinds(prefix + legal, [NODE_0_FAULT]) - {"unverified"} == set()
    assert list_kinds(prefix + illegal, [NODE_0_FAULT]) - {"unverified"} == {expected_kind}


@pytest.mark.parametrize("calls,final_sizes,is_listed,expected_kinds", [
    ([(9, "slow_write", None)], None, False, set()),
    ([(9, "slow_write", "O_SYNC")], None, False, {"durability"}),
    ([(9, "directory_fsync", None)], None, False, {"durability"}),
    ([(9, "slow_write", None)], [50, 50, 0], True, set()),
    ([(1, "slow_write", None)], [50, 50, 0], True, {"durability"}),
    ([(9, "slow_write", None)], [50, 49, 1], True, {"corrupt"}),
    ([(9, "slow_write", "fsync")], [100, 100, 0], False, {"interrupted"}),
    ([(1, "slow_write", None), (2, "slow_close", None)], [100, 100, 0], False, set()),
    ([(1, "slow_write", None), (2, "slow_close", None)], [100, 100, 0], True, {"interrupted"})])
def test_slow_writer_before_fault(calls, final_sizes, is_listed, expected_kinds):
    operations = [make_operation(0, start, start + 0.5, name, "slow/f", size=100, method=method)
                  for start, name, method in calls]
    operations.append(make_read(1, 30, ["f"] * is_listed, "slow/", "interrupted"))
    if final_sizes:
        operations.append(make_read(1, 30, final_sizes, "slow/f", "slow_read"))
    assert list_kinds(operations, [Fault("kill", [0], 10, 20)]) == expected_kinds


@pytest.mark.parametrize("final_size, is_closed, fsync_error, link_error, is_accepted", [
    (50, False, "EIO", "EIO", True), (50, False, None, "EIO", False),
    (50, False, "EIO", None, False), (100, False, None, None, True),
    (100, True, None, None, True), (100, True, None, "EIO", False)])
def test_lost_write_must_fail_and_closed_file_must_not(final_size, is_closed, fsync_error,
                                                       link_error, is_accepted):
    operations = [make_operation(0, 8, 8.5, "slow_write", "slow/f", size=100, method=None),
                  *[make_operation(0, 9, 9.5, "slow_close", "slow/f")] * is_closed,
                  make_read(1, 30, [final_size, final_size, 0], "slow/f", "slow_read"),
                  make_read(1, 31, ["f"], "slow/", "interrupted"),
                  make_operation(1, 32, 33, "slow_fsync", "slow/f", error=fsync_error),
                  make_operation(1, 34, 35, "slow_link", "slow/f", error=link_error)]
    expected_kinds = set() if is_accepted else {"lost_write"}
    assert list_kinds(operations, [Fault("kill", [0], 10, 20)]) == expected_kinds


@pytest.mark.parametrize("node", [0, 1])
def test_rename_in_contended_tree_never_has_lost_writes(node):
    arguments = {"entry": "a", "user": 0, "flags": 0}
    operations = [make_operation(0, 0, 2, "create", "trees/0", error="ENOTCONN", mode=0o644,
                                 inode=70000, **arguments),
                  make_operation(node, 3, 4, "rename", "trees/0", error="EIO", target="b",
                                 **arguments)]
    assert list_kinds(operations, [Fault("kill", [0], 1, 8)]) == {"error"}


@pytest.mark.parametrize("error,expected_kinds", [
    (None, {"append"}), ("EEXIST", set()), ("EIO", {"error"})])
def test_update_under_lock_file_is_absent(error, expected_kinds):
    operations = [make_operation(0, 0, 1, "create"),
                  make_operation(1, 2, 3, "lock_file_append", error=error, line="first"),
                  make_operation(0, 2, 4, "lock_file_append", line="second"),
                  make_read(1, 5, ["second"], name="read_log")]
    assert list_kinds(operations) == expected_kinds


def is_refused_open_accepted(writes, node=0, start=9, path="f"):
    refusal = make_operation(node, start, start, "refused_open", "", file=path, open_time=start)
    return not any(violation.operations[0].name == "refused_open" for violation in
                   check_errors([*writes, refusal], [Fault("kill", [0], 1, 8)]))


@pytest.mark.parametrize("node,start,path,is_accepted", [
    (0, 9, "f", True), (1, 9, "f", False), (0, 0.5, "f", False), (0, 9, "other", False)])
def test_refused_open_needs_failed_writer_of_its_file_on_its_node(node, start, path, is_accepted):
    write = make_operation(0, 0, 2, "publish", error="ENOTCONN", version=OLD)
    assert is_refused_open_accepted([write], node, start, path) == is_accepted


@pytest.mark.parametrize("start,end,name,error,is_accepted", [
    (0, 0.5, "publish", None, False), (0, 2, "publish", None, False), (0, 10, "append", None, True),
    (0, 2, "create", "EEXIST", False), (0, 2, "read", "ENOTCONN", False),
    (8.5, 8.6, "publish", "EIO", False)])
def test_refused_open_needs_write_that_fault_has_interrupted(start, end, name, error, is_accepted):
    operation = make_operation(0, start, end, name, error=error)
    assert is_refused_open_accepted([operation]) == is_accepted


def test_refused_open_of_slow_file_needs_writer_without_close():
    write, close = (make_operation(0, start, start, name, "slow/f")
                    for start, name in ((0, "slow_write"), (0.5, "slow_close")))
    assert is_refused_open_accepted([write], path="slow/f")
    assert not is_refused_open_accepted([write, close], path="slow/f")


def test_acknowledged_file_must_be_read_after_last_change():
    assert list_kinds([*REWRITE, make_read(1, 1.1, OLD)]) == {"unverified"}
    assert list_kinds([*REWRITE, make_read(1, 6, NEW)]) == set()


def test_clock_tolerance_excuses_only_smaller_differences():
    operations = [*PUBLISH, make_read(1, 1.05, None), make_read(1, 2, OLD)]
    assert list_kinds(operations, clock_tolerance=0.1) == set()
    assert list_kinds(operations, clock_tolerance=0.01) == {"missing"}


@pytest.mark.parametrize("error, measurement, expected_kinds", [
    (None, [100, 100, 0], set()), ("ENOTCONN", None, set()), ("EIO", [0, 0, 0], {"bystander"}),
    (None, None, {"bystander"}), (None, [50, 50, 0], {"bystander"}),
    (None, [100, 20, 0], {"bystander"})])
def test_fence_must_keep_writes_of_process_without_lock(error, measurement, expected_kinds):
    operations = [make_operation(0, 0, 9, "unlocked_write", error=error, size=100)]
    if measurement:
        operations.append(make_read(1, 20, measurement, name="bystander_read"))
    assert list_kinds(operations, [Fault("pause", [0], 1, 8)]) == expected_kinds


@pytest.mark.parametrize("node, expected_kinds", [(0, set()), (1, {"bystander", "error"})])
def test_crash_fails_writes_of_its_own_node_only(node, expected_kinds):
    operations = [make_operation(0, 0, 9, "unlocked_write", error="EIO", size=100)]
    assert list_kinds(operations, [Fault("kill", [node], 1, 8)]) == expected_kinds


@pytest.mark.parametrize("kind, open_time, expected_kinds", [
    ("kill", 0, set()), ("kill", 8.5, {"error"}), ("pause", 0, {"error"})])
def test_only_crash_fails_idle_writable_descriptor(kind, open_time, expected_kinds):
    operations = [make_operation(0, 9, 10, "read_log", error="EIO", writable_since=open_time)]
    assert list_kinds(operations, [Fault(kind, [0], 1, 8)]) == expected_kinds


@pytest.mark.parametrize("kind, name, start, is_accepted", [
    ("kill", "link", 2, True), ("kill", "link", 9, False), ("pause", "link", 2, False),
    ("kill", "mkdir", 2, False)])
def test_new_name_may_fail_only_during_crash(kind, name, start, is_accepted):
    operations = [make_operation(0, start, 10, name, error="EIO", source="f", link_count=2)]
    assert ("error" not in list_kinds(operations, [Fault(kind, [0], 1, 8)])) == is_accepted


@pytest.mark.parametrize("name, error, later_name, later_arguments, is_accepted", [
    ("link", "ENOTCONN", "rewrite", {}, True), ("link", None, "rewrite", {}, False),
    ("link", "ENOTCONN", "rewrite", {"truncates": True}, False),
    ("link", "ENOTCONN", "msync", {}, True), ("msync", "ENOTCONN", "rewrite", {}, True),
    ("msync", "ENOTCONN", "msync", {}, False)])
def test_lost_write_fails_new_names_and_one_flush(name, error, later_name, later_arguments,
                                                  is_accepted):
    write = make_operation(0, 0, 2, "rewrite", error=error, version=NEW)
    operations = [write, make_operation(1, 9, 10, later_name, version=OLD, **later_arguments),
                  make_operation(1, 11, 12, name, error="EIO", source=write.path, version=OLD)]
    assert ("error" not in list_kinds(operations, [Fault("kill", [0], 1, 8)])) == is_accepted


def test_stall_excludes_faulty_node():
    stall = make_operation(1, 3, 7, "mkdir")
    assert find_longest_stall([*REPLACE, stall], NODE_0_FAULT) is stall


def test_contents_are_identified_by_every_byte():
    contents = generate_contents(NEW)
    assert identify_contents(contents) == NEW
    assert identify_contents(contents[:-1]) == identify_contents(b"") == PARTIAL
    for damaged in (contents + b"\0", contents[:-1] + bytes([contents[-1] ^ 1]), bytes(200)):
        assert identify_contents(damaged) == MIXED


def test_follower_reports_zero_after_correct_prefix(tmp_path):
    prefix = generate_contents(NEW)[:100]
    for contents, expected in ((prefix, PARTIAL), (prefix + b"\0", MIXED)):
        (tmp_path / "file").write_bytes(contents)
        with open(tmp_path / "file", "rb") as file:
            assert poll_contents(file.fileno(), time.monotonic() + 0.2) == expected


@pytest.mark.parametrize("remaining_size", [0, 4096])
def test_failed_page_fault_is_error(tmp_path, remaining_size):
    (tmp_path / "file").write_bytes(bytes(8192))
    with open(tmp_path / "file", "r+b") as file, map_file(file.fileno(), True) as mapping:
        os.ftruncate(file.fileno(), remaining_size)
        for buffers in ((bytes(8192), mapping), (mapping, bytearray(8192))):
            with pytest.raises(OSError, match=f"Errno {errno.EIO}"):
                copy_memory(*buffers)


def test_record_keeps_request_that_got_no_reply(tmp_path):
    recorder = Recorder(tmp_path, node=3)
    recorder.run_operation("rmdir", "absent", (tmp_path / "absent").rmdir)
    with pytest.raises(ZeroDivisionError):
        recorder.run_operation("mkdir", "a", lambda: 1 / 0)
    assert [(operation.node, operation.error) for operation in load_operations(tmp_path)] == [
        (3, "ENOENT"), (3, NO_REPLY)]
