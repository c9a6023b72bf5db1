#!/usr/bin/python3
"""`wutong bench --seed 1` deletes an existing directory bench-1 with files that it did not create.

Trigger: a directory with the run's name exists. Refusing the run is accepted.
Control: --seed 2.
"""

import search_path  # noqa: F401
from access_support import IS_CONTROL, run_case


def check_benchmarks(workspace):
    cluster = workspace.start_cluster(2)
    path = cluster.mounts[0] / "bench-1/model.usd"
    deleting_workloads = []
    for workload in ("publish", "stream", "race", "handoff"):
        path.parent.mkdir(exist_ok=True)
        path.write_text("a park bench")
        cluster.run_wutong(
            "bench",
            workload,
            "--mounts",
            ",".join(map(str, cluster.mounts)),
            "--seed",
            2 if IS_CONTROL else 1,
            "--seconds",
            0.3,
            "--max-mib",
            8,
            check=False,
        )
        if not path.exists():
            deleting_workloads.append(workload)
    return (
        not deleting_workloads,
        "no workload deletes bench-1/model.usd",
        f"deleted by {deleting_workloads}",
    )


run_case(check_benchmarks)
