#!/usr/bin/python3
"""Commands act on another file, mount or cluster than the one that their path names.

Triggers, with the clusters "production" and "scratch" on one machine:
  parent:  in production's mount, `wutong interrupted --clear ../../../scratch/mnt/0`
  nested:  `wutong status` on a mount of scratch that is nested in production's mount
  info:    `wutong info job/scene.usd`, where job is a bind mount of production's shots/010
  umount:  `wutong umount job`
Control: each command gets the absolute path without a bind mount or a nested mount.
"""

import json
import os

import search_path  # noqa: F401
from access_support import IS_CONTROL, SetupError, run_case, run_command, poll_until


def check_selection(workspace):
    production = workspace.start_cluster(2, name="production")
    scratch = workspace.start_cluster(2, name="scratch")
    mount = production.mounts[0]
    problems = []

    def has_interrupted_file(cluster):
        return "frame.exr" in cluster.run_wutong("interrupted", cluster.mounts[0]).stdout

    for cluster in (production, scratch):
        run_command(
            "sh",
            "-c",
            'exec 3>"$0"; echo partial >&3; kill -9 $$',
            cluster.mounts[0] / "frame.exr",
            check=False,
        )
        if not poll_until(lambda: has_interrupted_file(cluster), 10):
            raise SetupError("frame.exr is not listed as interrupted after 10 s")
    argument = scratch.mounts[0] if IS_CONTROL else os.path.relpath(scratch.mounts[0], mount)
    scratch.run_wutong("interrupted", "--clear", argument, cwd=mount, check=False)
    if not has_interrupted_file(production):
        problems.append(f"parent: --clear {argument} emptied the list of production")

    nested_mount = scratch.mounts[1]
    if not IS_CONTROL:
        nested_mount = mount / "scratch"
        nested_mount.mkdir()
        scratch.run_wutong("umount", scratch.mounts[1])
        scratch.run_wutong("mount", "--config", scratch.get_config_path(1), nested_mount)
    result = scratch.run_wutong("status", "--json", nested_mount, check=False)
    if (
        result.returncode == 0
        and json.loads(result.stdout)["active_controller"]
        != scratch.get_status()["active_controller"]
    ):
        problems.append("nested: status of scratch's mount shows production")
    if not IS_CONTROL:
        run_command("umount", nested_mount)

    (mount / "shots/010").mkdir(parents=True)
    (mount / "shots/010/scene.usd").write_bytes(bytes(1000))
    (mount / "scene.usd").write_bytes(bytes(7))
    job_directory = mount / "shots/010"
    if not IS_CONTROL:
        job_directory = workspace.directory / "job"
        job_directory.mkdir()
        run_command("mount", "--bind", mount / "shots/010", job_directory)
    result = production.run_wutong("info", "--json", job_directory / "scene.usd", check=False)
    if result.returncode == 0 and (size := json.loads(result.stdout)["size"]) != 1000:
        problems.append(f"info: size {size} for a file of 1000 bytes")

    production.run_wutong("umount", job_directory, check=False)
    if str(mount) not in workspace.list_mount_points():
        problems.append("umount: naming the bind mount removed the node's own mount")
    return not problems, "each command acts on its argument or fails", problems or "no wrong target"


run_case(check_selection)
