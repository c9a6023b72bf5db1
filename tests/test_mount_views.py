"""A node's next mount keeps the flags and the nested mounts that each namespace had."""

import contextlib
import errno
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from local_cluster import WUTONG, read_mount_table, run_wutong, wait_until
from posix_support import get_errno, requires_root, run_command
from test_connection_aborter import kill_aborter

KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


@pytest.fixture
def cluster(create_cluster):
    """Each crash ends the mount, as if the node stayed down for longer than the default."""
    return create_cluster(settings={"crash_timeout_seconds": 0})


@pytest.fixture
def propagating_cluster(cluster):
    """Node 2's mounts and unmounts propagate to other namespaces, as they do under systemd."""
    mount = cluster.mounts[2]
    run_wutong("umount", mount)
    run_command("mount", "--make-shared", "-t", "tmpfs", "none", mount)
    run_wutong("mount", "--config", cluster.get_config_path(2), mount)
    yield cluster
    cluster.stop()
    run_command("umount", mount)


@contextlib.contextmanager
def start_sandbox(mount, script, propagation="slave", options=()):
    """Yields the /proc directory of a process in a new mount namespace that has run `script`."""
    with subprocess.Popen(["unshare", *options, "--mount", "--propagation", propagation, "sh",
                           "-ec", f"{script}; echo started; read -r line", mount],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"started\n"
        yield Path(f"/proc/{process.pid}")


def start_node_with_slow_unmounts(cluster, trace_path=os.devnull):
    return subprocess.Popen(["strace", "-D", "-f", "--seccomp-bpf", "-o", trace_path, "-e",
                             "trace=umount2", "-e", "inject=umount2:delay_enter=200000", WUTONG,
                             "local", "start", cluster.directory, "2"])


def replace_mount(cluster, method):
    if method == "umount":
        run_wutong("umount", cluster.mounts[2])
        run_wutong("mount", "--config", cluster.get_config_path(2), cluster.mounts[2])
    else:
        (cluster.kill_nodes if method == "kill" else cluster.stop_node)(2)
        cluster.start_node(2)
    wait_until(lambda: cluster.is_node_ready(2))


@requires_root
def test_new_mount_keeps_restrictions_of_sandboxes(propagating_cluster):
    cluster = propagating_cluster
    mount = cluster.mounts[2]
    for name in ("output", "secret"):
        (mount / name).mkdir()
    (mount / "scene").write_text("scene")
    make_read_only = 'mount -o remount,bind,ro "$0"'
    add_mounts = 'mount --bind "$0/output" "$0/output"; mount -t tmpfs none "$0/secret"'
    with (start_sandbox(mount, make_read_only) as reader,
          start_sandbox(mount, make_read_only, propagation="unchanged") as peer,
          start_sandbox(mount, f"{add_mounts}; {make_read_only}") as worker):
        mount_counts = []
        for index, method in enumerate(("kill", "stop", "umount", "stop", "stop")):
            replace_mount(cluster, method)
            for process in (reader, peer, worker):
                view = Path(f"{process}/root{mount}")
                assert (view / "scene").read_text() == "scene"
                assert get_errno((view / "new").touch) == errno.EROFS
            assert get_errno(os.listdir, view / "secret") == errno.ENOTCONN
            (view / f"output/{index}").write_text("frame")
            assert (cluster.mounts[0] / f"output/{index}").read_text() == "frame"
            (mount / f"secret/{index}").touch()
            mount_counts.append([(process / "mountinfo").read_text().count(f" {mount}")
                                 for process in (reader, peer, worker, Path("/proc/self"))])
        assert mount_counts[-1] == mount_counts[-2]


@requires_root
@pytest.mark.parametrize("methods", [("stop", "kill", "umount"), ("umount", "stop", "stop")])
def test_new_mount_stays_hidden_in_sandbox_that_has_replaced_it(propagating_cluster, methods):
    """As systemd does for InaccessiblePaths and TemporaryFileSystem."""
    mount = propagating_cluster.mounts[2]
    script = 'umount --lazy "$0"; mount -t tmpfs none "$0"; touch "$0/private"'
    with start_sandbox(mount, script) as process:
        for method in methods:
            replace_mount(propagating_cluster, method)
            (mount / "scene").touch()
            assert os.listdir(f"{process}/root{mount}") == ["private"]
            assert os.listdir(mount) == ["scene"]


@requires_root
def test_lookup_in_progress_at_unmount_keeps_nested_mount(propagating_cluster):
    cluster = propagating_cluster
    _, peer_path, path = (mount / "asset" for mount in cluster.mounts)
    path.write_text("asset")
    with start_sandbox(path, 'mount --bind -o ro "$0" "$0"') as sandbox:
        peer_path.write_text("Takes the file's lock.")
        with cluster.keep_nodes_paused(1), subprocess.Popen(["stat", path]) as caller:
            wait_until(lambda: caller.poll() is not None
                       or Path(f"/proc/{caller.pid}/wchan").read_text() == "request_wait_answer")
            run_wutong("umount", cluster.mounts[2])
        run_wutong("mount", "--config", cluster.get_config_path(2), cluster.mounts[2])
        view = Path(f"{sandbox}/root{path}")
        wait_until(lambda: get_errno(view.stat) == 0)
        assert get_errno(view.write_text, "overwritten") == errno.EROFS


def fail_lookup_by_crash(cluster, name, kills_watchdog=False, kills_aborter=False):
    """Kills node 2 during a lookup of the file `name`, so that the kernel detaches its mounts."""
    (cluster.mounts[1] / name).write_text("Takes the file's lock.")
    os.stat(cluster.mounts[2])
    lookup_count = cluster.get_metrics(2)["fuse_lookup_requests_total"]
    with (cluster.keep_nodes_paused(1),
          subprocess.Popen(["stat", cluster.mounts[2] / name]) as caller):
        wait_until(lambda: cluster.get_metrics(2)["fuse_lookup_requests_total"] > lookup_count)
        if kills_aborter:
            kill_aborter(*cluster.list_watchdogs(2))
        if kills_watchdog:
            cluster.pause_node(2)
            os.kill(*cluster.list_watchdogs(2), signal.SIGKILL)
        cluster.kill_nodes(2)
    if caller.returncode == 0:
        pytest.skip("node 1 was fenced, and the lookup ended, before the crash")


@requires_root
@pytest.mark.parametrize("fault", ["crash", "crash_and_umount", "crash_with_watchdog"])
def test_view_stays_dead_if_crash_has_detached_its_nested_mount(propagating_cluster, fault):
    cluster = propagating_cluster
    path = cluster.mounts[2] / "asset"
    path.write_text("asset")
    script = 'mount --bind -o ro,nosuid,nodev,noatime "$0" "$0"'
    with (start_sandbox(path, script) as service,
          start_sandbox(path, script, options=["-r"]) as rootless,
          start_sandbox(path, "true") as plain):
        fail_lookup_by_crash(cluster, "asset", kills_watchdog=fault == "crash_with_watchdog")
        if fault == "crash_and_umount":
            wait_until(lambda: (cluster.get_node_directory(2) / "nested-mounts").read_bytes())
            run_wutong("umount", cluster.mounts[2])
        cluster.start_node(2)
        for _ in range(2):
            wait_until(lambda: cluster.is_node_ready(2))
            for process in (service, rootless):
                view = Path(f"{process}/root{path}")
                assert get_errno(view.write_text, "overwritten") == errno.ENOTCONN
            path.write_text("asset")
            if fault != "crash_with_watchdog":
                assert Path(f"{plain}/root{path}").read_text() == "asset"
            replace_mount(cluster, "stop")


@requires_root
@pytest.mark.parametrize("kills_watchdog, kills_aborter",
                         [(False, False), (True, False), (True, True)])
def test_nested_mount_of_host_fails_after_crash_has_detached_it(cluster, tmp_path, kills_watchdog,
                                                                kills_aborter):
    path = cluster.mounts[2] / "asset"
    for file_path in (path, tmp_path / "local"):
        file_path.touch()
    run_command("mount", "--bind", tmp_path / "local", path)
    if kills_aborter:
        wait_until((cluster.get_node_directory(2) / "nested-mounts.own").exists)
    fail_lookup_by_crash(cluster, "asset", kills_watchdog, kills_aborter)
    cluster.start_node(2)
    wait_until(lambda: cluster.is_node_ready(2))
    assert get_errno(path.write_text, "local") == errno.ENOTCONN


@requires_root
def test_watchdog_records_each_nested_mount(cluster):
    record_path = cluster.get_node_directory(2) / "nested-mounts.own"
    deadline = time.monotonic() + 60  # For all mounts.
    with contextlib.ExitStack() as stack:
        for name in (f"scratch.{index}" for index in range(20)):
            (path := cluster.mounts[2] / name).mkdir()
            run_command("mount", "-t", "tmpfs", "none", path)
            stack.callback(run_command, "umount", path)
            wait_until(lambda: record_path.exists() and name in record_path.read_text(),
                       timeout=deadline - time.monotonic())


@requires_root
@pytest.mark.parametrize("method", ["stop", "umount"])
@pytest.mark.parametrize("restriction", ['mount -o remount,bind,ro "$0"',
                                         'umount --lazy "$0"; mount -t tmpfs -o ro none "$0"',
                                         'mount --bind -o ro "$0/frame" "$0/frame"'])
def test_user_namespace_cannot_undo_inherited_restriction(propagating_cluster, restriction, method):
    mount = propagating_cluster.mounts[2]
    (mount / "frame").write_text("frame")
    script = (f"{restriction}; exec unshare -rm --propagation unchanged "
              "sh -c 'echo started; read -r line'")
    overwrite = ('for _ in 1 2 3; do mount -c -o remount,bind,rw "$0"; echo new > "$0/frame"; '
                 'umount -cl "$0"; done; true')
    with start_sandbox(mount, script) as process:
        for _ in range(2):
            replace_mount(propagating_cluster, method)
            run_command("nsenter", "--target", process.name, "--user", "--mount",
                        "--preserve-credentials", "bash", "-c", overwrite, mount)
            assert (mount / "frame").read_text() == "frame"


@requires_root
def test_lost_nested_mount_fails_until_it_is_unmounted(propagating_cluster):
    cluster = propagating_cluster
    path = cluster.mounts[2] / "scratch"
    path.mkdir()
    run_command("mount", "-t", "tmpfs", "none", path)
    with (start_sandbox(path.parent, "true") as plain,
          start_sandbox(path.parent, 'mount -o remount,bind,noexec "$0"') as restricted):
        views = [path, Path(f"{plain}/root{path}"), Path(f"{restricted}/root{path}")]
        for _ in range(2):
            replace_mount(cluster, "stop")
            for view in views:
                assert os.listdir(view.parent) == ["scratch"]
                assert get_errno((view / "frame").touch) == errno.ENOTCONN
        run_command("umount", path)
        run_command("mount", "-t", "tmpfs", "none", path)
        (path / "frame").touch()
        assert [os.listdir(view) for view in views] == [["frame"]] * 3


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 5), reason="open in docs/known-issues.md")
def test_sandbox_that_starts_between_unmounts_stays_read_only(propagating_cluster):
    """strace delays each unmount of the starting node, and sandboxes start meanwhile."""
    cluster = propagating_cluster
    mount = cluster.mounts[2]
    cluster.stop_node(2)
    # A remount fails if its mount has just been detached.
    script = 'until mount -ic -o remount,bind,ro none "$0"; do :; done'
    with contextlib.ExitStack() as stack:
        start = stack.enter_context(start_node_with_slow_unmounts(cluster))
        sandboxes = []
        while start.poll() is None:
            sandboxes.append(stack.enter_context(start_sandbox(mount, script)))
            time.sleep(0.05)
        assert start.returncode == 0
        wait_until(lambda: cluster.is_node_ready(2))
        errors = {get_errno(Path(f"{sandbox}/root{mount}/new").touch) for sandbox in sandboxes}
        assert errors == {errno.EROFS}
        (mount / "local").mkdir()
        run_command("mount", "-t", "tmpfs", "propagated", mount / "local")
        stack.callback(run_command, "umount", mount / "local")
        assert " propagated " in (sandboxes[0] / "mountinfo").read_text()


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 5), reason="an earlier kernel keeps the dead mount")
@pytest.mark.xfail(reason="no call reads that flag of a detached dead mount", strict=True,
                   raises=AssertionError)
def test_sandbox_keeps_noexec_that_it_adds_as_node_mounts(propagating_cluster, tmp_path):
    """strace delays the unmount of the dead mount, and the sandbox adds the flag meanwhile."""
    cluster = propagating_cluster
    mount = cluster.mounts[2]
    device = mount.stat().st_dev
    dead_device = f"{os.major(device)}:{os.minor(device)}"
    cluster.stop_node(2)
    (trace_path := tmp_path / "trace").touch()
    with (start_sandbox(mount, "true") as sandbox,
          start_node_with_slow_unmounts(cluster, trace_path) as start):
        wait_until(lambda: "MNT_DETACH" in trace_path.read_text(), interval=0.005)
        subprocess.run(["nsenter", "--target", sandbox.name, "--mount", "mount", "-ic", "-o",
                        "remount,bind,noexec", "none", mount], timeout=60)
        is_late = not re.search(rf" {dead_device} / {mount} \S*noexec",
                                (sandbox / "mountinfo").read_text())
        start.wait()
        wait_until(lambda: cluster.is_node_ready(2))
        if is_late:
            pytest.skip("the unmount has preceded the remount")
        assert os.statvfs(f"{sandbox}/root{mount}").f_flag & os.ST_NOEXEC


@requires_root
@pytest.mark.xfail(reason="RENAME_WHITEOUT is not implemented", strict=True, raises=AssertionError)
def test_overlay_has_upper_directory_on_mount(cluster, tmp_path):
    upper, work = (cluster.mounts[2] / name for name in ("upper", "work"))
    for directory in (upper, work):
        directory.mkdir()
    run_command("unshare", "--mount", "mount", "-t", "overlay", "-o",
                f"lowerdir={tmp_path},upperdir={upper},workdir={work}", "none", tmp_path)


READ_ONLY_THREAD = """
import ctypes, os, subprocess, sys, threading
def run_sandbox():
    assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
    subprocess.run(["mount", "--make-rslave", "/"], check=True)
    subprocess.run(["mount", "-o", "remount,bind,ro", sys.argv[1]], check=True)
    print(threading.get_native_id(), flush=True)
    sys.stdin.read()
threading.Thread(target=run_sandbox).start()
"""


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 12), reason="NS_MNT_GET_NEXT needs Linux 6.12")
def test_new_mount_stays_read_only_in_namespace_without_process(propagating_cluster):
    mount = propagating_cluster.mounts[2]
    with subprocess.Popen([sys.executable, "-c", READ_ONLY_THREAD, mount], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        view = Path(f"/proc/{int(process.stdout.readline())}/root{mount}")
        replace_mount(propagating_cluster, "stop")
        assert get_errno((view / "new").touch) == errno.EROFS


@requires_root
def test_new_mount_stays_read_only_below_bind_mount(propagating_cluster, tmp_path):
    mount = propagating_cluster.mounts[2]
    path = tmp_path / mount.name
    script = f'mount --rbind "$0" {tmp_path}; mount -o remount,bind,ro {path}'
    with start_sandbox(mount.parent, script) as reader:
        replace_mount(propagating_cluster, "stop")
        assert get_errno(Path(f"{reader}/root{path}/new").touch) == errno.EROFS


@requires_root
def test_mount_command_fails_while_nested_mount_is_unavailable(cluster):
    mount = cluster.mounts[2]
    (mount / "scratch").mkdir()
    run_command("mount", "-t", "tmpfs", "none", mount / "scratch")
    cluster.kill_nodes(0, 1, 2)
    cluster.launch_nodes(2)
    command = ["mount", "--config", cluster.get_config_path(2), mount]
    assert "stays dead" in run_wutong(*command, check=False).stderr
    run_wutong("umount", mount)
    run_wutong(*command)


@requires_root
def test_new_mount_stays_read_only_in_user_namespace(propagating_cluster):
    mount = propagating_cluster.mounts[2]
    with (start_sandbox(mount, 'mount -o remount,bind,ro "$0"', options=["-r"]) as reader,
          start_sandbox(mount, "true", options=["-r"]) as writer):
        for method, expected_errno in (("stop", errno.EROFS), ("kill", errno.EROFS),
                                       ("umount", errno.ENOTCONN)):
            replace_mount(propagating_cluster, method)
            assert get_errno(Path(f"{reader}/root{mount}/new").touch) == expected_errno
            Path(f"{writer}/root{mount}/{method}").touch()


@requires_root
def test_read_only_view_in_user_namespace_stays_dead_beside_nested_mount(propagating_cluster):
    """The node already answers when such a mount propagates, without the view's flags."""
    mount = propagating_cluster.mounts[2]
    (mount / "scratch").mkdir()
    run_command("mount", "-t", "tmpfs", "none", mount / "scratch")
    with (start_sandbox(mount, 'mount -o remount,bind,ro "$0"', options=["-r"]) as reader,
          start_sandbox(mount, "true", options=["-r"]) as writer):
        replace_mount(propagating_cluster, "stop")
        assert get_errno(Path(f"{reader}/root{mount}/new").touch) == errno.ENOTCONN
        Path(f"{writer}/root{mount}/new").touch()


@requires_root
def test_absent_path_of_nested_mount_fails_when_it_returns(propagating_cluster):
    cluster = propagating_cluster
    peer, _, mount = cluster.mounts
    for name in ("scratch", "cache", "secret"):
        (mount / "show" / name).mkdir(parents=True)
    for name in ("scratch", "cache"):
        run_command("mount", "-t", "tmpfs", "none", mount / "show" / name)
    with (start_sandbox(mount, 'mount -o remount,bind,noexec "$0"') as worker,
          start_sandbox(mount, 'mount -t tmpfs none "$0/show/secret"') as confined):
        cluster.stop_node(2)
        (peer / "show/cache").rmdir()
        (peer / "show").rename(peer / "moved")
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
        replace_mount(cluster, "kill")
        (peer / "moved").rename(peer / "show")
        path = mount / "show/scratch"
        for view in (Path(f"{worker}/root{path}"), path):
            assert get_errno((view / "frame").touch) == errno.ENOTCONN
            assert sorted(os.listdir(view.parent)) == ["scratch", "secret"]
        assert get_errno(os.listdir, f"{confined}/root{mount}/show/secret") == errno.ENOTCONN
        (mount / "show/cache").mkdir()
        (mount / "show/cache/frame").touch()
        wait_until(lambda: f" {path} " in read_mount_table("mountinfo"))
        run_command("umount", "--lazy", path)
        wait_until(lambda: os.access(path, os.W_OK))


@requires_root
def test_detached_mount_uses_current_mode(cluster):
    peer_path = cluster.mounts[0] / "tool"
    peer_path.touch()
    root = os.open(cluster.mounts[2], os.O_PATH)
    run_command("umount", "--lazy", cluster.mounts[2])
    for mode in (0o700, 0o600) * 10:
        peer_path.chmod(mode)
        assert os.access("tool", os.X_OK, dir_fd=root) == (mode == 0o700)
    assert "cannot refresh" not in cluster.read_log(2)
    os.close(root)


def get_replica_indexes(path):
    replicas = json.loads(run_wutong("info", path, "--json").stdout)["inode_group"]["replicas"]
    return {int(replica["node"].removeprefix("node")) for replica in replicas}


@requires_root
def test_unavailable_path_of_nested_mount_does_not_keep_mount_dead(create_cluster):
    cluster = create_cluster(6, disk_size="512M", settings={"stop_timeout_seconds": 3})
    mount = cluster.mounts[2]
    # Nodes 0 to 2 are the controllers. One replica of the root must stay up.
    indexes = next(pair for pair in ({3, 4}, {3, 5}, {4, 5})
                   if get_replica_indexes(mount) - pair - {2})
    for name in map(str, itertools.count()):
        (path := cluster.mounts[max(indexes)] / name).mkdir()
        if get_replica_indexes(path) == indexes:
            break
        path.rmdir()
    run_command("mount", "-t", "tmpfs", "none", mount / name)
    for index in (2, *indexes):
        cluster.stop_node(index)
    cluster.launch_nodes(2)
    wait_until(lambda: get_errno(os.stat, mount) == 0, timeout=30)
    assert "absent or unavailable" in cluster.read_log(2)
    cluster.launch_nodes(*indexes)
    assert get_errno((mount / name / "frame").touch) == errno.ENOTCONN


@requires_root
@pytest.mark.xfail(raises=AssertionError, reason="the unmount propagates without the node")
def test_new_mount_stays_read_only_after_unmount_by_kernel(propagating_cluster):
    cluster = propagating_cluster
    mount = cluster.mounts[2]
    with start_sandbox(mount, 'mount -o remount,bind,ro "$0"') as reader:
        cluster.stop_node(2)
        run_command("umount", mount)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
        assert not os.access(f"{reader}/root{mount}", os.W_OK)
