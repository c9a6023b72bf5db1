"""The scenarios. Each starts with the files "data" (two pages of "o"), "lock" and "program"."""

from dataclasses import dataclass

from .actor import RECORD_SIZE

LOCK_KINDS = ("flock", "lockf", "ofd")
SPLIT_APPEND_SIZE = 1_200_000  # The kernel sends two requests.


@dataclass(frozen=True)
class Step:
    actor: str  # "peer" runs on another node, and each other actor on the node with the fault.
    operation: str  # A method of SystemCalls.
    name: str
    arguments: tuple

    @property
    def is_local(self):
        return self.actor != "peer"

    def __str__(self):
        return f"{self.actor}: {self.operation}{(self.name, *self.arguments)}"


@dataclass(frozen=True)
class Scenario:
    name: str
    steps: tuple[Step, ...]
    # Whether the peer's steps must wait for the end of a crash or fence, because peers cannot tell
    # an absent node from a dead one. See "Limits of the fault model" in docs/known-issues.md.
    needs_lease: bool = False
    final_step_count: int = 0  # No fault is injected between these steps.

    def list_fault_indexes(self):
        """A fault with index i precedes step i. A waiter may have its lock before it returns."""
        return [index for index in range(1, len(self.steps) - max(self.final_step_count - 1, 0))
                if self.steps[index].operation != "finish_lock_wait"]


class StepFactory:
    """`job.write_page(0, "a")` is a step on "data"; the keyword `name` selects another file."""

    def __init__(self, actor):
        self._actor = actor

    def __getattr__(self, operation):
        return lambda *arguments, name="data": Step(self._actor, operation, name, arguments)


job, neighbour, peer = map(StepFactory, ("job", "neighbour", "peer"))


def list_lock_scenarios(kind):
    def try_update(letter, lock_name="data"):
        return peer.overwrite_under_lock(lock_name, kind, letter)

    return [
        Scenario(f"locked_update_{kind}", (
            job.open_file("update"), job.lock_file(kind), try_update("p"), job.write_page(0, "a"),
            try_update("q"), job.read_file(), job.unlock_file(), peer.read_path(), try_update("r"),
            job.close_file(), job.read_path())),
        Scenario(f"lock_on_other_file_{kind}", (
            job.open_file("update", name="lock"), job.open_file("write"),
            job.lock_file(kind, name="lock"), job.write_page(0, "a"), try_update("p", "lock"),
            job.write_page(1, "b"), job.close_file(name="lock"), job.close_file(),
            peer.read_path())),
        Scenario(f"shared_lock_{kind}", (
            job.open_file("read"), job.lock_file(kind, False), try_update("p"), job.read_file(),
            job.unlock_file(), try_update("q"), job.close_file(), job.read_path())),
        Scenario(f"wait_for_peer_{kind}", (
            peer.open_file("update"), peer.lock_file(kind), job.open_file("update"),
            job.read_file(), job.start_lock_wait(kind), peer.write_page(0, "p"), peer.unlock_file(),
            job.finish_lock_wait(), job.read_file(), job.close_file()))]


LOCK_SCENARIOS = [
    *(scenario for kind in LOCK_KINDS for scenario in list_lock_scenarios(kind)),
    Scenario("writer_beside_holder", (
        neighbour.open_file("update", name="lock"), neighbour.lock_file("flock", name="lock"),
        job.open_file("write"), job.write_page(0, "a"), job.write_page(1, "b"), job.close_file(),
        peer.read_path())),
    Scenario("lock_name", (
        job.probe_open("create", name="guard"), job.open_file("write"), job.write_page(0, "a"),
        job.unlink_file(name="guard"), peer.read_path(), peer.overwrite_page(1, "p"),
        job.close_file(), peer.read_path())),
    Scenario("locked_store", (
        job.open_file("update"), job.map_file(), job.lock_file("lockf"), job.store_page(0, "a"),
        peer.overwrite_under_lock("data", "lockf", "p"), job.store_page(1, "b"), job.unlock_file(),
        peer.read_path(), job.close_file(), peer.read_path())),
    Scenario("locked_records_in_one_page", (
        job.open_file("update"), job.map_file(), job.lock_file("record"),
        job.store_page(0, "a", RECORD_SIZE), peer.overwrite_second_record("p"), job.unlock_file(),
        job.sync_mapping(), peer.read_path())),
    Scenario("store_under_lock_on_other_file", (
        job.open_file("update"), job.map_file(), job.open_file("update", name="lock"),
        job.lock_file("flock", name="lock"), job.store_page(0, "a"),
        peer.overwrite_under_lock("lock", "flock", "p"), job.unlock_file(name="lock"),
        job.sync_mapping(), job.close_file(), peer.read_path()))]

MAPPING_SCENARIOS = [
    Scenario("stores", (
        job.open_file("update"), job.map_file(), job.store_page(0, "a"), job.sync_mapping(),
        peer.read_path(), job.store_page(1, "b"), job.close_file(), peer.read_path())),
    Scenario("stores_beside_peer", (
        job.open_file("update"), job.map_file(), job.load_pages(), job.store_page(0, "a"),
        peer.overwrite_page(1, "p"), job.sync_mapping(), job.close_file(), peer.read_path())),
    Scenario("store_after_write_of_peer", (
        job.open_file("update"), job.map_file(), job.load_pages(), peer.overwrite_page(1, "p"),
        job.load_pages(), job.store_page(1, "a"), job.sync_mapping(), peer.read_path())),
    Scenario("store_and_local_write", (
        job.open_file("update"), job.map_file(), job.store_page(0, "a"), job.write_page(1, "b"),
        job.sync_file(), peer.read_path(), job.close_file())),
    Scenario("read_only_mapping", (
        job.open_file("read"), job.map_file(), job.load_pages(), peer.overwrite_page(0, "p"),
        job.load_pages(), peer.overwrite_page(1, "q"), job.load_pages())),
    Scenario("mapping_of_local_writer", (
        neighbour.open_file("read"), neighbour.map_file(), job.open_file("write"),
        job.write_page(0, "a"), job.close_file(), neighbour.load_pages(), peer.read_path()))]

APPEND_SCENARIOS = [
    Scenario("shared_log", (
        job.open_file("append"), job.append_record("a"), peer.append_to_path("p"),
        job.append_record("b"), job.sync_file(), peer.append_to_path("q"), job.append_record("c"),
        job.close_file(), peer.read_path())),
    Scenario("split_appends", (
        job.open_file("append"), job.append_record("a", SPLIT_APPEND_SIZE),
        peer.append_to_path("p"), job.append_record("b", SPLIT_APPEND_SIZE), job.close_file(),
        peer.read_path())),
    Scenario("watched_log", (
        job.open_file("append"), job.append_record("a"), peer.read_path(), job.append_record("b"),
        job.append_record("c"), job.close_file(), peer.read_path())),
    Scenario("read_of_growing_file", (
        job.open_file("read"), job.read_file(), peer.append_to_path("p"), job.read_file(),
        peer.append_to_path("q"), job.read_file())),
    Scenario("sendfile_of_growing_file", (
        job.open_file("read"), job.send_file(), peer.append_to_path("p"), job.send_file(),
        peer.append_to_path("q"), job.send_file()), needs_lease=True),
    Scenario("publish", (
        job.open_file("create", name="new"), job.append_record("a", name="new"),
        job.append_record("b", name="new"), job.close_file(name="new"),
        job.rename_file("data", name="new"), peer.read_path())),
    Scenario("rerun", (
        job.open_file("truncate"), job.append_record("a"), job.sync_file(), job.append_record("b"),
        job.close_file(), peer.rename_file("frame"), peer.read_path(name="frame"))),
    Scenario("unlinked_file", (
        job.open_file("read"), peer.append_to_path("p"), peer.unlink_file(), job.read_file(),
        job.close_file()))]


def run_on_program(*steps):
    return tuple(Step(step.actor, step.operation, "program", step.arguments) for step in steps)


PROGRAM_SCENARIOS = [
    Scenario("running_program", run_on_program(
        job.start_program(), peer.probe_open("write"), peer.run_program(),
        peer.probe_open("update"), job.finish_program(), peer.probe_open("write")),
        needs_lease=True),
    Scenario("two_running_programs", run_on_program(
        job.start_program(), neighbour.start_program(), job.finish_program(),
        peer.probe_open("write"), neighbour.finish_program(), peer.probe_open("write")),
        needs_lease=True),
    Scenario("program_of_peer", run_on_program(
        job.run_program(), peer.start_program(), job.probe_open("write"), peer.finish_program(),
        job.probe_open("write"), job.run_program())),
    Scenario("program_that_is_being_written", run_on_program(
        job.open_file("append"), peer.run_program(), neighbour.run_program(), job.close_file(),
        peer.run_program()), needs_lease=True),
    Scenario("file_that_becomes_program", (
        job.open_file("create", name="new"), job.append_record("a", name="new"),
        peer.change_mode(0o755, name="new"), peer.run_program(name="new"),
        job.close_file(name="new")), needs_lease=True),
    Scenario("program_that_peer_writes", run_on_program(
        job.run_program(), peer.open_file("append"), job.run_program(), peer.close_file(),
        job.run_program()))]

# The test kills a storage node before the final steps.
REDUNDANCY_SCENARIOS = [
    Scenario(f"{name}_{index}", (
        job.open_file("create", name="frame"), job.write_frame(name="frame"), *steps,
        job.close_file(name="frame"), peer.verify_frame(name="frame")), final_step_count=2)
    for name, steps in {"close": (), "close_after_child": (job.run_child(name="frame"),),
                        "close_after_read": (peer.verify_frame(name="frame"),)}.items()
    for index in range(3)]  # A frame has no block on the killed node in one of about nine cases.
