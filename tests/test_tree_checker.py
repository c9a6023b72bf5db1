"""The linearizability checker accepts legal histories of a tree, and rejects planted violations."""

import math
import stat

import pytest

from campaign.history import NO_REPLY, Operation
from campaign.tree_campaign import run_tree_campaign
from campaign.tree_checker import find_counterexample
from campaign.tree_model import RENAME_EXCHANGE
from posix_support import requires_root

FILE_STATUS = [1, stat.S_IFREG | 0o644, 2001]
DIRECTORY_STATUS = [2, stat.S_IFDIR | 0o777, 0]


def make_call(start, end, kind, entry, outcome=None, user=0, **arguments):
    """A string as `outcome` is an error."""
    result, error = (None, outcome) if isinstance(outcome, str) else (outcome, None)
    return Operation(0, kind, "trees/0", start, end,
                     {"entry": entry, "user": user, "flags": 0, **arguments}, result, error)


SETUP = [make_call(-4, -3, "mknod", "f", 1, user=2001, inode=1, mode=0o644),
         make_call(-2, -1, "mkdir", "d", 2, inode=2, mode=0o777)]
MOVE = make_call(0, 9, "rename", "f", target="d/f")

# Name: the calls after SETUP, the last call without its outcome, a legal outcome, an illegal one.
CASES = {
    "rename_has_one_winner": ([MOVE], (1, 8, "rename", "f", {"target": "d/f"}), "ENOENT", None),
    "rename_is_atomic": ([MOVE, make_call(1, 2, "stat", "d/f", FILE_STATUS)],
                         (3, 4, "stat", "f", {}), "ENOENT", FILE_STATUS),
    "rmdir_excludes_rename": ([MOVE], (1, 8, "rmdir", "d", {}), "ENOTEMPTY", None),
    "listing_is_current": ([MOVE], (10, 11, "list", "d/f", {}), True, False),
    "exchange_swaps_inodes": ([make_call(0, 1, "rename", "f", target="d", flags=RENAME_EXCHANGE)],
                              (2, 3, "stat", "f", {}), DIRECTORY_STATUS, FILE_STATUS),
    "renames_form_no_cycle": ([make_call(0, 1, "mkdir", "e", 3, inode=3, mode=0o777),
                               make_call(2, 5, "rename", "d", target="e/d")],
                              (2, 5, "rename", "e", {"target": "d/e"}), "EINVAL", None),
    "former_owner_cannot_chmod": ([make_call(0, 1, "chown", "f", owner=2002)],
                                  (2, 3, "chmod", "f", {"user": 2001, "mode": 0o666}),
                                  "EPERM", None),
    "sticky_bit_protects_name": ([], (0, 1, "unlink", "f", {"user": 2002}), "EPERM", None),
    "rename_between_links_may_move": ([make_call(0, 1, "link", "f", target="g"),
                                       make_call(2, 5, "rename", "f", target="g"),
                                       make_call(3, 4, "unlink", "g")],
                                      (6, 7, "count_links", "g", {}), 1, 2),
    "link_is_counted": ([make_call(0, 1, "link", "f", target="g")],
                        (2, 3, "count_links", "f", {}), 2, 1),
    "walk_follows_moved_directory": ([make_call(1, 2, "rename", "d", target="e"),
                                      make_call(3, 4, "rename", "f", target="e/f")],
                                     (0, 5, "stat", "d/f", {}), FILE_STATUS, "ENOTDIR"),
    "unmoved_directory_is_not_busy": ([MOVE], (1, 8, "rmdir", "d", {}), "ENOTEMPTY", "EBUSY"),
    "removed_directory_is_not_busy": ([make_call(1, 2, "rmdir", "d")],
                                      (0, 3, "rmdir", "d", {}), "ENOENT", "EBUSY"),
    "moved_directory_is_not_busy": ([make_call(1, 2, "rename", "d", target="e")],
                                    (0, 3, "rmdir", "d", {}), "ENOENT", "EBUSY"),
    "moved_target_is_not_busy": ([make_call(0, 1, "mkdir", "g", 3, inode=3, mode=0o777),
                                  make_call(3, 4, "rename", "d", target="e")],
                                 (2, 5, "rename", "g", {"target": "d"}), None, "EBUSY"),
    "unanswered_call_is_not_undone": ([make_call(0, math.inf, "unlink", "f", NO_REPLY),
                                       make_call(1, 2, "stat", "f", FILE_STATUS),
                                       make_call(3, 4, "stat", "f", "ENOENT")],
                                      (5, 6, "stat", "f", {}), "ENOENT", FILE_STATUS),
}


@pytest.mark.parametrize("case", CASES)
def test_checker_accepts_only_legal_outcome(case):
    calls, (*fields, arguments), legal_outcome, illegal_outcome = CASES[case]
    legal_call = make_call(*fields, legal_outcome, **arguments)
    assert find_counterexample([*SETUP, *calls, legal_call]) is None
    illegal_call = make_call(*fields, illegal_outcome, **arguments)
    assert find_counterexample([*SETUP, *calls, illegal_call]) is not None


@requires_root
def test_model_agrees_with_local_file_system(local_directory, tmp_path):
    assert run_tree_campaign([local_directory], tmp_path, seconds=4, clients_per_node=1)
