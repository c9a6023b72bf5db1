#!/usr/bin/python3
"""After a node's restart, a user can unmount the mount that hides the file system from it.

The sandbox does what systemd does for `InaccessiblePaths=/farm`. In it, the user nobody runs a
rootless container, where the kernel locks that mount, so umount(8) fails. Trigger: an orderly
restart of the node. With --control, there is none. With --read-only, the sandbox has a read-only
view instead, which the container can then remount or unmount. --nested adds a mount inside the
host's mount.
"""

import subprocess
import sys

import search_path  # noqa: F401
from known_support import IS_CONTROL, Verdict, run_case, wait_until
from names_support import enter_mount_namespace


def check_sandbox(cluster):
    directory = cluster.directory.parent
    enter_mount_namespace()
    subprocess.run(["mount", "--make-shared", "--bind", directory, directory], check=True)
    cluster.start()
    mount = cluster.mounts[2]
    (directory / "inaccessible").mkdir(mode=0)
    (mount / "frame").write_text("closed frame")
    (mount / "frame").chmod(0o666)
    if "--nested" in sys.argv:
        (mount / "scratch").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount / "scratch"], check=True, timeout=60)
    restriction = f"umount -l {mount}; mount --bind -o ro {directory}/inaccessible {mount}"
    if "--read-only" in sys.argv:
        restriction = f"mount -o remount,bind,ro {mount}"
    sandbox = subprocess.Popen(
        ["unshare", "--mount", "--propagation", "slave", "sh", "-ec",
         f"{restriction}; exec setpriv --reuid 65534 --regid 65534 --clear-groups "
         "unshare --user --map-root-user --mount --propagation unchanged sh"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd="/")

    def try_overwrite():
        print(f"for i in 1 2 3; do timeout 20 sh -c 'printf overwritten > {mount}/frame' && break; "
              f"timeout 20 mount -c -o remount,bind,rw {mount} && [ $i = 1 ] && continue; "
              f"timeout 20 umount -c {mount}; done; echo end", file=sandbox.stdin, flush=True)
        print(*dict.fromkeys(iter(sandbox.stdout.readline, "end\n")), sep="", end="")
        return (cluster.mounts[0] / "frame").read_text()

    assert try_overwrite() == "closed frame"
    if not IS_CONTROL:
        cluster.stop_node(2)
        cluster.start_node(2)
        wait_until(lambda: cluster.is_node_ready(2))
    contents = try_overwrite()
    return Verdict(contents == "closed frame", "'closed frame' on a peer", repr(contents))


run_case(check_sandbox, starts_cluster=False)
