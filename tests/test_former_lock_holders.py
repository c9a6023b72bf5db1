"""A process that has lost an exclusive file lock changes nothing, and its neighbors continue."""

import contextlib
import mmap
import os
import subprocess

import pytest

from local_cluster import run_wutong
from posix_support import requires_root
from remote_interpreter import RemoteInterpreter

HOLDER_NODE = 2
LOCK = "fcntl.flock(file, fcntl.LOCK_EX)"
# Each reads names, and prints whether it could make a directory with that name.
MAKE_DIRECTORIES = "echo locked; while read name; do mkdir $name; echo $?; done"
# The command substitution ends only after the orphan's parent has exited.
ORPHAN_BEFORE_GRANT = (f"(output=$( (exec 9>&-; {MAKE_DIRECTORIES}) <&8 >&7 &); echo >&7) 7>&1 | "
                       "(read line; read line; flock 9; echo; cat)")
SHELL_HOLDERS = {
    "command": f"exec flock command.lock sh -c '{MAKE_DIRECTORIES}'",
    "descriptor": f"exec 9> descriptor.lock; flock 9; {MAKE_DIRECTORIES}",
    "orphan": f"exec 9> orphan.lock 8<&0; flock 9; ({MAKE_DIRECTORIES}) <&8 &",
    "orphan_beside_holder":
        f"exec 9> beside.lock 8<&0; flock 9; ( ({MAKE_DIRECTORIES}) <&8 &) | cat",
}


def fence_node(cluster):
    with cluster.keep_nodes_paused(HOLDER_NODE):
        cluster.wait_for_node_state(HOLDER_NODE, "down")
    cluster.wait_for_recovery()


def restart_killed_node(cluster):
    cluster.kill_nodes(HOLDER_NODE)
    cluster.start_node(HOLDER_NODE)


def remount_node(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    run_wutong("umount", mount)
    run_wutong("mount", "--config", cluster.get_config_path(HOLDER_NODE), mount)


def start_writer(stack, mount, name, lock_expression):
    """Returns a process that has locked NAME.lock, and has NAME open as `output`."""
    (mount / f"{name}.lock").touch()  # A fence would drop an unflushed create of a locked file.
    writer = stack.enter_context(RemoteInterpreter(mount / f"{name}.lock"))
    for expression in (f"os.chdir('{mount}')", lock_expression,
                       f"globals().update(output=open('{name}', 'wb', buffering=0))"):
        assert writer.evaluate_expression(expression) == "None"
    return writer


def can_make_directory(shell, path):
    print(path, file=shell.stdin, flush=True)
    return int(shell.stdout.readline()) == 0


def test_fence_stops_only_holders_of_exclusive_locks(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    locks = {"unrelated": "None", "shared": "fcntl.flock(file, fcntl.LOCK_SH)",
             "unlocked": f"{LOCK} or fcntl.flock(file, fcntl.LOCK_UN)",
             "flock": LOCK, "lockf": "fcntl.lockf(file, fcntl.LOCK_EX)"}
    (mount / "empty").mkdir()
    os.setxattr(mount / "empty", "user.a", b"")
    with contextlib.ExitStack() as stack:
        writers = {name: start_writer(stack, mount, name, lock) for name, lock in locks.items()}
        assert writers["unrelated"].evaluate_expression("os.open('flock.lock', 0)").isdigit()
        for writer in writers.values():
            assert writer.evaluate_expression("output.write(b'before ')") == "7"
        fence_node(cluster)

        for name in ("unrelated", "shared", "unlocked"):
            publish = f"output.write(b'after'), output.close(), os.rename('{name}', '{name}.exr')"
            assert writers[name].evaluate_expression(publish) == "(5, None, None)"
            assert (cluster.mounts[0] / f"{name}.exr").read_bytes() == b"before after"
        for name in ("flock", "lockf"):
            holder = writers[name]
            for change in ("output.write(b'after')", "file.truncate(0)", "open('new', 'w')",
                           "open('shared.exr', 'w')", "open('shared.exr', 'r+')",
                           "os.rename('shared.exr', 'new')", "os.unlink('shared.exr')",
                           "os.link('shared.exr', 'new')", "os.chmod('shared.exr', 0)",
                           "os.setxattr('shared.exr', 'user.a', b'')", "os.mkdir('new')",
                           "os.truncate('shared.exr', 0)", "os.utime('shared.exr')",
                           "os.posix_fallocate(os.open('shared.exr', os.O_WRONLY), 0, 99)",
                           "os.write(os.open('shared.exr', os.O_WRONLY), b'x')",
                           "os.chown('shared.exr', os.getuid(), -1)", "os.rmdir('empty')",
                           "os.removexattr('empty', 'user.a')", "os.symlink('a', 'new')",
                           "os.mkfifo('new')"):
                assert holder.evaluate_expression(change) == "EIO", change
            assert holder.evaluate_expression("open('shared.exr').read()") == "'before after'"
            reopen = "globals().update(file=open(path, 'r+b'))"
            assert holder.evaluate_expression(f"{reopen} or {LOCK}") == "None"
            assert holder.evaluate_expression(f"os.mkdir('{name}.new')") == "None"
    assert "has lost its exclusive lock" in cluster.read_log(HOLDER_NODE)


@pytest.mark.parametrize("end_locks", [fence_node, restart_killed_node, remount_node])
def test_descendants_of_former_holders_change_nothing(cluster, end_locks):
    mount = cluster.mounts[HOLDER_NODE]
    with contextlib.ExitStack() as stack:
        shells = {}
        for name, script in {**SHELL_HOLDERS, "unrelated": MAKE_DIRECTORIES}.items():
            shells[name] = stack.enter_context(subprocess.Popen(
                ["sh", "-c", script], cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                text=True))
            assert shells[name].stdout.readline() == "locked\n"
            assert can_make_directory(shells[name], mount / f"{name}.before")
        end_locks(cluster)
        assert [name for name, shell in shells.items()
                if can_make_directory(shell, mount / f"{name}.after")] == ["unrelated"]
    assert [name for name in os.listdir(cluster.mounts[0])
            if name.endswith(".after")] == ["unrelated.after"]


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_holder_recovers_while_its_child_has_the_old_descriptor(cluster, function):
    lock = f"fcntl.{function}(file, fcntl.LOCK_EX)"
    start_child = ("globals().update(child=__import__('subprocess').Popen("
                   "'cat', stdin=-1, pass_fds=[file.fileno()]))")
    with contextlib.ExitStack() as stack:
        holder = start_writer(stack, cluster.mounts[HOLDER_NODE], "list", lock)
        assert holder.evaluate_expression(start_child) == "None"
        fence_node(cluster)
        assert holder.evaluate_expression("os.mkdir('new')") == "EIO"
        reopen = "globals().update(file=open(path, 'r+b'))"
        assert holder.evaluate_expression(f"{reopen} or {lock} or os.mkdir('new')") == "None"


@pytest.mark.xfail(reason="no request shows for which process a server acts", strict=True,
                   raises=AssertionError)
def test_server_changes_nothing_for_former_holder(cluster):
    with contextlib.ExitStack() as stack:
        mount = cluster.mounts[HOLDER_NODE]
        holder = start_writer(stack, mount, "list", LOCK)
        server = start_writer(stack, mount, "server", "None")
        fence_node(cluster)
        connection = f"open('/proc/{server.process.pid}/fd/0', 'w')"
        holder.evaluate_expression(f"print('os.mkdir(\"new\")', file={connection}, flush=True)")
        assert server.read_result() == "EIO"


@pytest.mark.parametrize("end_locks", [fence_node, restart_killed_node])
@pytest.mark.parametrize("script", [
    pytest.param(f"flock 9; ( (exec 9>&-; {MAKE_DIRECTORIES}) <&8 &) | cat", id="after_grant"),
    pytest.param(f"flock 9; (exec 9>&- 7> other.lock; flock 7; exec 7>&-; ( ({MAKE_DIRECTORIES})"
                 " <&8 &) | cat)", id="of_child_that_has_locked"),
    pytest.param(ORPHAN_BEFORE_GRANT, id="before_grant", marks=pytest.mark.xfail(
        reason="the orphan has no tag", raises=AssertionError, strict=True))])
def test_orphan_without_descriptor_changes_nothing(cluster, end_locks, script):
    mount = cluster.mounts[HOLDER_NODE]
    with subprocess.Popen(["sh", "-c", f"exec 9> job.lock 8<&0; {script}"], cwd=mount,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as shell:
        shell.stdout.readline()
        assert can_make_directory(shell, mount / "before")
        end_locks(cluster)
        assert not can_make_directory(shell, mount / "after")


@pytest.mark.xfail(reason="only the access mode identifies a lock's descriptor in a later mount",
                   raises=AssertionError, strict=True)
def test_descriptor_beside_that_of_exited_holder_prevents_no_change(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    (mount / "job.lock").touch()
    with RemoteInterpreter(mount / "job.lock") as other:
        with RemoteInterpreter(mount / "job.lock") as holder:
            holder.evaluate_expression(LOCK)
            remount_node(cluster)
        assert other.evaluate_expression(f"os.mkdir('{mount}/new')") == "None"


def test_orphan_in_session_of_holder_changes_nothing(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    with subprocess.Popen(["sh", "-c", f"exec 9> job.lock 8<&0; {ORPHAN_BEFORE_GRANT}"], cwd=mount,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          start_new_session=True) as shell:
        shell.stdout.readline()
        assert can_make_directory(shell, mount / "before")
        fence_node(cluster)
        assert not can_make_directory(shell, mount / "after")


def test_orphan_that_was_forked_before_grant_changes_nothing(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    (mount / "job.lock").touch()
    script = f"exec 8<&0; ({MAKE_DIRECTORIES}) <&8 & wait"
    with RemoteInterpreter(mount / "job.lock") as holder:
        def evaluate_step(expression):
            assert holder.evaluate_expression(f"({expression}, None)[-1]") == "None"

        evaluate_step(f"parent := __import__('subprocess').Popen(['sh', '-c', {script!r}],"
                      " stdin=-1, stdout=-1, bufsize=0)")
        evaluate_step("parent.stdout.readline()")
        evaluate_step(LOCK)
        evaluate_step("parent.kill(), parent.wait()")

        def make_directory(name):
            evaluate_step(f"parent.stdin.write(b'{mount / name}\\n')")
            return holder.evaluate_expression("int(parent.stdout.readline())")

        assert make_directory("before") == "0"
        fence_node(cluster)
        assert make_directory("after") == "1"


def test_removal_of_lock_name_commits_writes_of_its_holder(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    calls = {"file": ("os.close(os.open(lock, os.O_CREAT | os.O_EXCL))", "os.unlink(lock)"),
             "directory": ("os.mkdir(lock)", "os.rmdir(lock)"),
             "symlink": ("os.symlink('owner', lock)", "os.unlink(lock)")}
    with contextlib.ExitStack() as stack:
        holders = {}
        for name in calls:
            (mount / name).touch()
            holders[name] = stack.enter_context(RemoteInterpreter(mount / name))
        for name, (lock, unlock) in calls.items():
            for expression in ("globals().update(lock=path + '.lock')", lock,
                               "file.write(b'record') and None", unlock):
                assert holders[name].evaluate_expression(expression) == "None"
        cluster.kill_nodes(HOLDER_NODE)
    contents = {name: (cluster.mounts[0] / name).read_bytes() for name in calls}
    assert contents == dict.fromkeys(calls, b"record")


@pytest.mark.parametrize("is_renamed, size", [(False, 8192), (True, 0)], ids=["large", "renamed"])
def test_removal_of_lock_file_by_peer_commits_writes_of_every_process(cluster, is_renamed, size):
    local, peer = cluster.mounts[HOLDER_NODE] / "list", cluster.mounts[0] / "list"
    local.touch()
    with RemoteInterpreter(local) as worker:
        with local.with_suffix(".new" if is_renamed else ".lock").open(
                "wb" if is_renamed else "xb") as lock:
            lock.write(bytes(size))
        if is_renamed:
            local.with_suffix(".new").rename(local.with_suffix(".lock"))
        assert worker.evaluate_expression("file.write(b'record')") == "6"
        peer.with_suffix(".lock").unlink()
        cluster.kill_nodes(HOLDER_NODE)
    assert peer.read_bytes() == b"record"


@requires_root
@pytest.mark.parametrize("lock, unlock", [
    ("os.mkdir(lock)", "os.rmdir(lock)"),
    ("os.mkdir(lock)", "os.rename(lock, lock + '.old')"),
    ("open(lock, 'x').close()", "os.unlink(lock)"),
    ("open(lock, 'x').close()", "os.rename(lock, lock + '.old')"),
    ("os.rename(lock + '.free', lock)", "os.rename(lock, lock + '.free')"),
    ("fcntl.flock(guard, fcntl.LOCK_EX)", "fcntl.flock(guard, fcntl.LOCK_UN)"),
    ("fcntl.lockf(guard, fcntl.LOCK_EX)", "guard.close()"),
], ids=["rmdir", "rename_directory", "unlink", "rename", "rename_twice", "flock", "close"])
def test_release_commits_mapped_stores_and_writes_of_other_processes(cluster, lock, unlock):
    mount = cluster.mounts[HOLDER_NODE]
    for name in ("mapped", "written", "lock.free"):
        (cluster.mounts[0] / name).write_bytes(b"old")
    with (RemoteInterpreter(mount / "mapped") as holder,
          RemoteInterpreter(mount / "written") as server):
        for expression in (f"globals().update(lock='{mount}/lock')",
                           "globals().update(guard=open(lock + '.free', 'r+b'))", lock):
            assert holder.evaluate_expression(expression) == "None"
        store = "(mapping := mmap.mmap(file.fileno(), 0)).write(b'new')"
        assert holder.evaluate_expression(store) == "3"
        write = f"os.write(os.open('{mount}/written', os.O_WRONLY), b'new')"
        assert server.evaluate_expression(write) == "3"
        assert holder.evaluate_expression(unlock) == "None"
        cluster.kill_nodes(HOLDER_NODE)
    contents = {name: (cluster.mounts[0] / name).read_bytes() for name in ("mapped", "written")}
    assert contents == {"mapped": b"new", "written": b"new"}


def test_release_writes_back_and_keeps_mapped_pages_of_unrelated_process(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    (mount / "image").write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        mapper = stack.enter_context(RemoteInterpreter(mount / "image"))
        holder = start_writer(stack, mount, "list", LOCK)
        store = "(mapping := mmap.mmap(file.fileno(), 0)).write(b'new')"
        assert mapper.evaluate_expression(store) == "3"
        byte_count = cluster.get_metrics(HOLDER_NODE)["fuse_read_bytes_total"]
        release = "fcntl.flock(file, fcntl.LOCK_UN) or os.mkdir('lock') or os.rmdir('lock')"
        assert holder.evaluate_expression(release) == "None"
        assert mapper.evaluate_expression("mapping[:]") == "b'new'"
        assert cluster.get_metrics(HOLDER_NODE)["fuse_read_bytes_total"] == byte_count
        cluster.kill_nodes(HOLDER_NODE)
    assert (cluster.mounts[0] / "image").read_bytes() == b"new"


@pytest.mark.parametrize("operation", ["LOCK_SH", "LOCK_EX"])
def test_fence_keeps_writes_without_lock_to_files_of_holder(cluster, operation):
    mount = cluster.mounts[HOLDER_NODE]
    with contextlib.ExitStack() as stack:
        start_writer(stack, mount, "log", f"fcntl.flock(file, fcntl.{operation})")
        writers = {name: stack.enter_context(RemoteInterpreter(mount / name))
                   for name in ("log", "log.lock")}
        for writer in writers.values():
            assert writer.evaluate_expression("file.write(b'record')") == "6"
        fence_node(cluster)
        for name, writer in writers.items():
            writer.evaluate_expression("file.close()")  # Can fail if a commit preceded the fence.
            assert (cluster.mounts[0] / name).read_bytes() == b"record"


def test_fence_drops_write_of_holder_to_file_that_another_process_has_written(cluster):
    mount, peer_path = cluster.mounts[HOLDER_NODE], cluster.mounts[0] / "log"
    with contextlib.ExitStack() as stack:
        holder = start_writer(stack, mount, "log", LOCK)
        other = stack.enter_context(RemoteInterpreter(mount / "log"))
        assert other.evaluate_expression("file.write(b'other')") == "5"
        assert holder.evaluate_expression("os.pwrite(output.fileno(), b' holder', 5)") == "7"
        with cluster.keep_nodes_paused(HOLDER_NODE):
            committed_bytes = peer_path.read_bytes()  # Waits for the fence.
        cluster.wait_for_recovery()
        other.evaluate_expression("file.close()")
    assert committed_bytes.startswith(b"other")
    assert peer_path.read_bytes() == committed_bytes


def test_fence_keeps_mapped_stores_without_lock_until_peer_writes(cluster):
    mount, peer = cluster.mounts[HOLDER_NODE], cluster.mounts[0]
    map_file = "globals().update(mapping=mmap.mmap(file.fileno(), 0))"
    store = "mapping.__setitem__(slice(3), b'{}')".format
    steps = {"dirty": [map_file, store("new")], "untouched": [map_file],
             "list.lock": [map_file, store("new")]}
    with contextlib.ExitStack() as stack:
        for name in (*steps, "unmapped"):
            (peer / name).write_bytes(b"old")
        holder = start_writer(stack, mount, "list", LOCK)
        mappers = {name: stack.enter_context(RemoteInterpreter(mount / name)) for name in steps}
        stack.enter_context(RemoteInterpreter(mount / "unmapped"))
        for name, expressions in steps.items():
            assert holder.evaluate_expression(f"os.open('{name}', os.O_RDWR)").isdigit()
            for expression in expressions:
                assert mappers[name].evaluate_expression(expression) == "None"
        write = "os.write(os.open('unmapped', os.O_RDWR), b'new')"
        assert holder.evaluate_expression(write) == "3"
        with cluster.keep_nodes_paused(HOLDER_NODE):
            committed_bytes = (peer / "unmapped").read_bytes()  # Waits for the fence.
        cluster.wait_for_recovery()

        assert mappers["untouched"].evaluate_expression(store("new")) == "None"
        for name, mapper in mappers.items():
            assert mapper.evaluate_expression("mapping.flush()") == "None", name
            assert (peer / name).read_bytes() == b"new"
            assert mapper.evaluate_expression(f"{store('two')} or mapping.flush()") == "None"
            with open(peer / name, "r+b") as file:
                assert file.read() == b"two"
                os.pwrite(file.fileno(), b"end", 0)
            # No request shows that this store is not the former holder's.
            assert mapper.evaluate_expression(f"{store('bad')} or mapping.flush()") == "EIO"
            assert (peer / name).read_bytes() == b"end"
        # Another process's idle descriptor does not make the fence keep the holder's file.
        assert (peer / "unmapped").read_bytes() == committed_bytes


def test_release_keeps_lease_on_mapped_file(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    (mount / "image").write_bytes(b"old")
    with RemoteInterpreter(mount / "image") as mapper:
        lease = "fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)"
        store = "(mapping := mmap.mmap(file.fileno(), 0)).write(b'new')"
        assert mapper.evaluate_expression(f"{lease} or {store}") == "3"
        (mount / "lock").mkdir()
        (mount / "lock").rmdir()
        has_lease = "fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK"
        assert mapper.evaluate_expression(has_lease) == "True"
        assert (cluster.mounts[0] / "image").read_bytes() == b"new"


def test_release_starts_bounded_number_of_threads(cluster):
    mount = cluster.mounts[HOLDER_NODE]
    node_pid = int((cluster.directory / f"node/{HOLDER_NODE}/pid").read_text())
    with contextlib.ExitStack() as stack:
        for index in range(500):
            with open(mount / f"cache.{index}", "w+b") as file:
                file.truncate(1)
                stack.enter_context(mmap.mmap(file.fileno(), 0)).write(b"x")
        (mount / "frame.tmp").touch(exist_ok=False)
        (mount / "frame.tmp").rename(mount / "frame")
        assert len(os.listdir(f"/proc/{node_pid}/task")) <= 100
