"""restart_state.toml declares what a restart and a crash do to each member of a mount's state."""

import collections
import re
import tomllib
from pathlib import Path

from cpp_members import list_members

TEST_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = TEST_DIRECTORY.parent / "src/file_system"
DECLARATIONS = tomllib.loads((TEST_DIRECTORY / "restart_state.toml").read_text())
TREATMENTS = {"mirrored", "saved", "rebuilt", "reset", "components"}
# A reference has its state elsewhere, and the others have only the tasks that wait.
STATELESS_TYPE = re.compile(r".*&|Condition|Event|Semaphore|TaskScope")


def list_state_members(layer):
    """Returns the names of the members of each class of `layer` that needs declarations."""
    declarations = DECLARATIONS[layer]
    paths = {path for pattern in declarations["headers"] for path in SOURCE_DIRECTORY.glob(pattern)}
    paths -= {SOURCE_DIRECTORY / name for name in declarations["format_headers"]}
    members = collections.defaultdict(list)
    for path in sorted(paths):
        for class_name, name, member_type in list_members(path.read_text()):
            if not STATELESS_TYPE.fullmatch(member_type):
                members[class_name].append(name)
    return members


def find_mismatches(layer):
    members = list_state_members(layer)
    mismatches = [f"{layer}::{name} does not exist" for name in DECLARATIONS[layer]["transient"]
                  if members.pop(name, None) is None]
    tables = DECLARATIONS[layer]["classes"]
    for class_name in sorted({*members, *tables}):
        table = tables.get(class_name, {})
        assert set(table) <= TREATMENTS
        actual_names = collections.Counter(members[class_name])
        declared_names = collections.Counter(" ".join(table.values()).split())
        mismatches += [f"{layer}::{class_name}::{name} is not declared"
                       for name in actual_names - declared_names]
        mismatches += [f"{layer}::{class_name}::{name} does not exist, or is declared twice"
                       for name in declared_names - actual_names]
    return mismatches


def test_each_member_has_one_declaration():
    mismatches = [mismatch for layer in DECLARATIONS for mismatch in find_mismatches(layer)]
    assert not mismatches, "\n".join(["update tests/restart_state.toml:", *mismatches])


def test_parser_finds_each_form_of_member():
    header = """
        namespace wutong::fuse {
        class Table final : public Base {  // int in_comment;
         public:
          static constexpr size_t kLimit = size_t{1} << kShift;
          enum class Kind : uint8_t { kFirst, kSecond };
          Table(int size) : size_{size}, loop_(GetLoop()) {}
          bool operator==(const Table&) const = default;
          int GetSize(Options options = {}) const { return size_; }
          virtual void Clear() = 0;
         private:
          struct Page { bool is_known : 1 = false; char bytes[8]; };
          int size_;
          EventLoop& loop_ = GetLoop("name;");
          std::function<void(int)> callback_ = [](int) { return; };
          std::map<int, std::pair<int, int>>
              entries_{{1, {2, 3}}};
        };
        }"""
    assert [f"{class_name}.{name}" for class_name, name, _ in list_members(header)] == [
        "Table::Page.is_known", "Table::Page.bytes", "Table.size_", "Table.loop_",
        "Table.callback_", "Table.entries_"]
