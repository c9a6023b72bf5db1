"""The sequential specification of a directory tree, as Linux defines it.

A call is a sequence of atomic steps. Each path component takes two, as on a local file system: the
check of search permission, and the lookup. Only the last step changes the tree. It looks up the
last components of the names that it changes, and checks every condition of the change.
"""

import os
import stat
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from .history import Operation

ROOT_INODE = 0
ROOT_MODE = 0o1777
RENAME_NOREPLACE = 1
RENAME_EXCHANGE = 2


class Attributes(NamedTuple):
    mode: int  # With the file type.
    owner: int


@dataclass(frozen=True)
class Tree:
    """An inode is identified by the `inode` argument of the call that created it."""

    entries: dict[tuple[int, str], int]  # By parent and name.
    inodes: dict[int, Attributes]  # Includes removed inodes, which a call may still refer to.

    def __hash__(self) -> int:
        return hash(frozenset(self.entries.items()))

    def is_directory(self, inode: int) -> bool:
        return stat.S_ISDIR(self.inodes[inode].mode)

    def is_symlink(self, inode: int) -> bool:
        return stat.S_ISLNK(self.inodes[inode].mode)

    def count_links(self, inode: int) -> int:
        return list(self.entries.values()).count(inode) + (inode == ROOT_INODE)

    def list_children(self, directory: int) -> list[int]:
        return [inode for (parent, _), inode in self.entries.items() if parent == directory]

    def is_in_subtree(self, inode: int, top: int) -> bool:
        return inode == top or any(self.is_in_subtree(inode, child)
                                   for child in self.list_children(top))

    def is_permitted(self, user: int, inode: int, access: int) -> bool:
        """Every mode must give the group the same permissions as other users."""
        mode, owner = self.inodes[inode]
        return user == 0 or (mode >> 6 if user == owner else mode) & access == access

    def replace_entries(self, changes: dict[tuple[int, str], int | None]) -> "Tree":
        entries = {**self.entries, **changes}
        return Tree({key: inode for key, inode in entries.items() if inode is not None},
                    self.inodes)

    def replace_inode(self, inode: int, attributes: Attributes) -> "Tree":
        return Tree(self.entries, self.inodes | {inode: attributes})

    def drop_removed_inodes(self) -> "Tree":
        return Tree(self.entries,
                    {inode: self.inodes[inode] for inode in (ROOT_INODE, *self.entries.values())})

    def describe_entries(self, directory: int = ROOT_INODE, prefix: str = "") -> Iterator[str]:
        for (parent, name), inode in sorted(self.entries.items()):
            if parent == directory:
                mode, owner = self.inodes[inode]
                yield f"{prefix}{name}={inode}:{stat.filemode(mode)}:{owner}"
                yield from self.describe_entries(inode, f"{prefix}{name}/")


EMPTY_TREE = Tree({}, {ROOT_INODE: Attributes(stat.S_IFDIR | ROOT_MODE, 0)})


class Position(NamedTuple):
    """The progress of a call."""

    step_index: int = 0
    inode: int = ROOT_INODE  # Where the path walk is.
    source: int = ROOT_INODE  # Where the walk of the first of two paths ended.

    def advance_to(self, inode: int) -> "Position":
        return Position(self.step_index + 1, inode, self.source)


class Success(NamedTuple):
    result: Any = None
    changed_tree: Tree | None = None


# A set has the errno names that apply. The call fails with any one of them, as POSIX allows.
StepResult = Position | Success | set[str]
Step = Callable[[Tree, Position], StepResult]


def select_errors(**conditions: bool) -> set[str]:
    return {error for error, is_true in conditions.items() if is_true}


class Call:
    """The steps of one operation that tree_workload.py has recorded."""

    def __init__(self, operation: Operation) -> None:
        self._arguments = operation.arguments
        self._user = self._arguments["user"]
        self._is_denied = operation.error in ("EACCES", "EPERM")
        *parents, self._name = self._arguments["entry"].split("/")
        self.steps = self._plan_walk(parents)
        look_up_name = partial(self._look_up_name, self._name)
        if operation.name in ("link", "rename"):
            *parents, self._target_name = self._arguments["target"].split("/")
            if operation.name == "link":
                self.steps.append(look_up_name)
            self.steps += [self._begin_target_walk, *self._plan_walk(parents)]
        final_steps: dict[str, list[Step]] = {
            "mkdir": [partial(self._create_inode, stat.S_IFDIR)],
            "mknod": [partial(self._create_inode, stat.S_IFREG)],
            "create": [partial(self._create_inode, stat.S_IFREG)],
            "symlink": [partial(self._create_inode, stat.S_IFLNK)],
            "open_or_create": [self._look_up_or_create, self._open_inode],
            "link": [self._link_inode],
            "unlink": [partial(self._remove_name, False)],
            "rmdir": [partial(self._remove_name, True)],
            "rename": [self._rename_entry],
            "chmod": [look_up_name, self._change_mode],
            "chown": [look_up_name, self._change_owner],
            "open": [look_up_name, self._open_inode],
            "stat": [look_up_name, self._get_attributes],
            "count_links": [look_up_name, self._count_links],
            "list": [self._find_in_listing]}
        self.steps += final_steps[operation.name]
        self.initial_positions = [Position()]
        if operation.error == "EPERM" and operation.name in ("unlink", "rmdir", "rename"):
            for key in self._arguments.keys() & {"entry", "target"}:
                self._plan_late_sticky_check(self._arguments[key])
        if (operation.name == "rename" and operation.error in ("EISDIR", "ENOTDIR")
                and self._arguments["entry"] == self._arguments["target"]):
            self._plan_two_lookups(parents)

    def _plan_two_lookups(self, parents: list[str]) -> None:
        """docs/posix.md: the kernel can compare the types that one name had at two moments."""
        lookup = [*self._plan_walk(parents), partial(self._look_up_name, self._name)]
        self.initial_positions.append(Position(len(self.steps)))
        self.steps += [*lookup, self._begin_target_walk, *lookup,
                       lambda tree, position: self._check_removal(
                           tree, position.inode, tree.is_directory(position.source))]

    def _plan_late_sticky_check(self, path: str) -> None:
        """docs/posix.md: the kernel can apply the sticky bit to an inode that has lost `path`."""
        *parents, name = path.split("/")
        self.initial_positions.append(Position(len(self.steps)))
        self.steps += [
            *self._plan_walk(parents),
            lambda _, position: Position(position.step_index + 1, position.inode, position.inode),
            partial(self._look_up_name, name),
            lambda tree, position: self._check_sticky_bit(tree, position.source, position.inode)]

    def _plan_walk(self, directories: list[str]) -> list[Step]:
        steps: list[Step] = []  # Every user may search the root.
        for name in directories:
            steps += [partial(self._look_up_name, name), self._enter_directory]
        return steps

    def _begin_target_walk(self, _: Tree, position: Position) -> StepResult:
        return Position(position.step_index + 1, ROOT_INODE, position.inode)

    def _look_up_name(self, name: str, tree: Tree, position: Position) -> StepResult:
        inode = tree.entries.get((position.inode, name))
        return {"ENOENT"} if inode is None else position.advance_to(inode)

    def _enter_directory(self, tree: Tree, position: Position) -> StepResult:
        """Every symbolic link must dangle, and every searchable directory be readable."""
        if not tree.is_directory(position.inode):
            return {"ENOENT" if tree.is_symlink(position.inode) else "ENOTDIR"}
        if not tree.is_permitted(self._user, position.inode, os.X_OK):
            return {"EACCES"}
        return position.advance_to(position.inode)

    def _check_parent(self, tree: Tree, parent: int) -> set[str]:
        return select_errors(ENOENT=tree.count_links(parent) == 0,
                             EACCES=not tree.is_permitted(self._user, parent, os.W_OK | os.X_OK))

    def _check_insertion(self, tree: Tree, parent: int, name: str) -> set[str]:
        return self._check_parent(tree, parent) | select_errors(
            EEXIST=(parent, name) in tree.entries)

    def _check_sticky_bit(self, tree: Tree, parent: int, inode: int) -> set[str]:
        mode, owner = tree.inodes[parent]
        return select_errors(EPERM=mode & stat.S_ISVTX != 0
                             and self._user not in (0, owner, tree.inodes[inode].owner))

    def _check_removal(self, tree: Tree, inode: int, expects_directory: bool) -> set[str]:
        return select_errors(ENOTDIR=expects_directory and not tree.is_directory(inode),
                             EISDIR=not expects_directory and tree.is_directory(inode),
                             ENOTEMPTY=expects_directory and bool(tree.list_children(inode)))

    def _create_inode(self, file_type: int, tree: Tree, position: Position) -> StepResult:
        inode = self._arguments["inode"]
        attributes = Attributes(file_type | self._arguments["mode"], self._user)
        return self._check_insertion(tree, position.inode, self._name) or Success(
            inode, tree.replace_inode(inode, attributes).replace_entries(
                {(position.inode, self._name): inode}))

    def _look_up_or_create(self, tree: Tree, position: Position) -> StepResult:
        if (position.inode, self._name) in tree.entries:
            return self._look_up_name(self._name, tree, position)
        return self._create_inode(stat.S_IFREG, tree, position)

    def _link_inode(self, tree: Tree, position: Position) -> StepResult:
        errors = self._check_insertion(tree, position.inode, self._target_name) | select_errors(
            EPERM=tree.is_directory(position.source), ENOENT=tree.count_links(position.source) == 0)
        return errors or Success(
            None, tree.replace_entries({(position.inode, self._target_name): position.source}))

    def _remove_name(self, expects_directory: bool, tree: Tree, position: Position) -> StepResult:
        key = position.inode, self._name
        errors = self._check_parent(tree, position.inode)
        if key not in tree.entries:
            return errors | {"ENOENT"}
        errors |= self._check_sticky_bit(tree, position.inode, tree.entries[key])
        errors |= self._check_removal(tree, tree.entries[key], expects_directory)
        return errors or Success(None, tree.replace_entries({key: None}))

    def _rename_entry(self, tree: Tree, position: Position) -> StepResult:
        _, target_parent, source_parent = position
        source_key, target_key = (source_parent, self._name), (target_parent, self._target_name)
        source, target = tree.entries.get(source_key), tree.entries.get(target_key)
        is_exchange = self._arguments["flags"] == RENAME_EXCHANGE
        errors = select_errors(
            ENOENT=source is None or (is_exchange and target is None),
            EEXIST=self._arguments["flags"] == RENAME_NOREPLACE and target is not None)
        # docs/posix.md: a rename that changes nothing may need the permissions of one that does.
        if not errors and source == target and not self._is_denied:
            return Success(None, tree)  # As a change, because the call may yet make a real one.
        errors |= self._check_parent(tree, source_parent) | self._check_parent(tree, target_parent)
        for moved in (source, target) if is_exchange else (source,):
            if moved is not None and tree.is_directory(moved) and source_parent != target_parent:
                errors |= select_errors(EACCES=not tree.is_permitted(self._user, moved, os.W_OK))
        if source is not None:
            errors |= self._check_sticky_bit(tree, source_parent, source)
            errors |= select_errors(EINVAL=tree.is_in_subtree(target_parent, source))
        if target is not None:
            errors |= self._check_sticky_bit(tree, target_parent, target)
            if tree.is_in_subtree(source_parent, target):
                errors.add("EINVAL" if is_exchange else "ENOTEMPTY")
            if source is not None and source != target and not is_exchange:
                errors |= self._check_removal(tree, target, tree.is_directory(source))
        return errors or Success(None, tree.replace_entries(
            {source_key: target if is_exchange else None, target_key: source}))

    def _change_mode(self, tree: Tree, position: Position) -> StepResult:
        if tree.is_symlink(position.inode):
            return {"ENOENT", "EACCES"}  # The sysctl fs.protected_symlinks can cause the latter.
        mode, owner = tree.inodes[position.inode]
        attributes = Attributes(stat.S_IFMT(mode) | self._arguments["mode"], owner)
        return select_errors(EPERM=self._user not in (0, owner)) or Success(
            None, tree.replace_inode(position.inode, attributes))

    def _change_owner(self, tree: Tree, position: Position) -> StepResult:
        (mode, owner), new_owner = tree.inodes[position.inode], self._arguments["owner"]
        if self._user != 0 and not self._user == owner == new_owner:
            return {"EPERM"}
        return Success(None, tree.replace_inode(position.inode, Attributes(mode, new_owner)))

    def _open_inode(self, tree: Tree, position: Position) -> StepResult:
        access = os.W_OK if self._arguments["flags"] == os.O_WRONLY else os.R_OK
        if tree.is_symlink(position.inode):
            return {"ELOOP", "EACCES"}  # The latter with O_CREAT in a sticky directory.
        errors = select_errors(EISDIR=access == os.W_OK and tree.is_directory(position.inode),
                               EACCES=not tree.is_permitted(self._user, position.inode, access))
        return errors or Success(position.inode)

    def _get_attributes(self, tree: Tree, position: Position) -> StepResult:
        return Success([position.inode, *tree.inodes[position.inode]])

    def _count_links(self, tree: Tree, position: Position) -> StepResult:
        return Success(tree.count_links(position.inode))

    def _find_in_listing(self, tree: Tree, position: Position) -> StepResult:
        """POSIX makes a listing atomic for each name, not as a whole."""
        return Success((position.inode, self._name) in tree.entries)
