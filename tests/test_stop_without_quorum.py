"""The next start stores the lost writes that a stop or another exit could not."""

import contextlib
import os
import time

from local_cluster import (WUTONG, get_forced_stop_arguments, is_process_running, run_wutong,
                           wait_until)
from remote_interpreter import RemoteInterpreter
from test_lost_writes import check_errno, check_no_new_name, list_lost_paths


def stop_node(cluster, index):
    """The command fails if it reports unsaved writes."""
    run_wutong(*get_forced_stop_arguments(WUTONG), "--config", cluster.get_config_path(index),
               check=False)


def test_job_cannot_publish_new_file_after_stop_without_quorum(create_cluster):
    cluster = create_cluster(settings={"stop_timeout_seconds": 2})
    peer, _, mount = cluster.mounts
    (peer / "appended").write_bytes(b"old")
    with contextlib.ExitStack() as stack:
        writers = {name: stack.enter_context(RemoteInterpreter(mount / name, "ab"))
                   for name in ("idle", "stalled", "appended", "synced")}
        for writer in writers.values():
            # The duplicate's close leaves nothing to flush.
            assert writer.evaluate_expression(
                "file.write(b'head') and os.close(os.dup(file.fileno()))") == "None"
        assert writers["synced"].evaluate_expression("os.fsync(file)") == "None"
        cluster.kill_nodes(0, 1)
        time.sleep(3.5)  # Until its lease has ended, the node can log the losses itself.
        writers["stalled"].send_expression("file.write(b'tail')")
        stop_node(cluster, 2)
        cluster.launch_nodes(2)  # This process cannot store them either.
        stop_node(cluster, 2)
        cluster.start()
        assert writers["idle"].evaluate_expression("file.write(b'tail')") == "ENOTCONN"
    for name in ("idle", "stalled"):
        check_no_new_name(mount / name)
    wait_until(lambda: list_lost_paths(peer) == {"/idle", "/stalled"})
    check_no_new_name(peer / "idle")
    for name in ("appended", "synced"):
        check_errno(0, os.rename, mount / name, mount / "frame")

    (peer / "idle").write_bytes(b"rerun")
    wait_until(lambda: not any(cluster.get_node_directory(2).rglob("unstored-losses")))
    cluster.stop_node(2)
    cluster.start_node(2)
    check_errno(0, os.rename, mount / "idle", mount / "frame")


def test_stop_without_quorum_marks_no_rerun_and_its_marks_outlast_a_crash(create_cluster):
    cluster = create_cluster(settings={"stop_timeout_seconds": 2, "crash_timeout_seconds": 600})
    peer, _, mount = cluster.mounts
    with contextlib.ExitStack() as stack:
        for name in ("partial", "rerun"):
            assert stack.enter_context(RemoteInterpreter(mount / name, "ab")).evaluate_expression(
                "file.write(b'head') and os.close(os.dup(file.fileno()))") == "None"
        (peer / "rerun").write_bytes(b"complete")
        cluster.kill_nodes(0, 1)
        time.sleep(3.5)  # Until its lease has ended, the node can log the losses itself.
        stop_node(cluster, 2)
        cluster.launch_nodes(2)
        cluster.kill_nodes(2)
        cluster.start()
    check_no_new_name(mount / "partial")
    check_errno(0, os.rename, mount / "rerun", mount / "frame")


def test_job_cannot_publish_new_file_after_exit_of_removed_node(create_cluster):
    cluster = create_cluster(4, settings={"3:has_disk": False})
    path, pid = cluster.mounts[3] / "partial", cluster.get_pid(3)
    with RemoteInterpreter(path, "wb") as writer:
        assert writer.evaluate_expression(
            "file.write(b'head') and os.close(os.dup(file.fileno()))") == "None"
        with cluster.keep_nodes_paused(3):
            cluster.remove_node(3)
        wait_until(lambda: not is_process_running(pid))
        token = run_wutong("token", "--config", cluster.get_config_path(0)).stdout.strip()
        wait_until(lambda: run_wutong("node", "rekey", token, "--config",
                                      cluster.get_config_path(3), check=False).returncode == 0)
        cluster.start_node(3)
    check_no_new_name(path)
