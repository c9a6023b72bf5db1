#!/usr/bin/python3
"""`interrupted` and `info` show an ordinary user names in directories that the user cannot search.

Triggers:
  interrupted: root moves the user's interrupted file below a directory with mode 0700.
  info:        the mount is below a directory with mode 0700, and users get only a bind mount of
               the subdirectory public.
Control: no move and no bind mount.
"""

import search_path  # noqa: F401
from access_support import IS_CONTROL, SetupError, run_case, run_command, poll_until

USER_ID = 1001


def check_queries(workspace):
    cluster = workspace.start_cluster(2)
    mount = cluster.mounts[0]
    (mount / "public").mkdir()
    (mount / "public").chmod(0o777)
    (mount / "private/unannounced-sequel").mkdir(parents=True)
    (mount / "private").chmod(0o700)
    (mount / "other-show").mkdir()
    leaks = []

    def list_interrupted_files():
        return cluster.run_wutong("interrupted", mount, uid=USER_ID).stdout

    run_command(
        "sh",
        "-c",
        'exec 3>"$0"; echo partial >&3; kill -9 $$',
        mount / "public/frame",
        check=False,
        uid=USER_ID,
    )
    if not poll_until(lambda: "frame" in list_interrupted_files(), 10):
        raise SetupError("public/frame is not listed as interrupted after 10 s")
    if not IS_CONTROL:
        (mount / "public/frame").rename(mount / "private/unannounced-sequel/frame")
    if "unannounced-sequel" in list_interrupted_files():
        leaks.append("interrupted prints /private/unannounced-sequel")

    view = workspace.directory / "view"
    view.mkdir()
    mount.parent.chmod(0o700)
    if not IS_CONTROL:
        run_command("mount", "--bind", mount / "public", view)
    path = (mount if IS_CONTROL else view) / "other-show"
    if cluster.run_wutong("info", path, uid=USER_ID, check=False).returncode == 0:
        leaks.append("info describes /other-show")
    return not leaks, "no name that the user cannot reach", leaks


run_case(check_queries)
