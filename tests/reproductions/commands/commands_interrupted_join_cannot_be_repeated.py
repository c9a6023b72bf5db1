#!/usr/bin/python3
"""After an interrupted `wutong join`, the same command and a start add the machine.

Trigger: strace sends SIGINT when the command has stored its credentials, before the configuration
file. The control sends it one file earlier.
"""

import contextlib
from pathlib import Path

import search_path  # noqa: F401
from operator_machines import (
    IS_CONTROL,
    WUTONG,
    Machine,
    PromiseBroken,
    create_cluster,
    run_scenario,
)


def interrupt_join(root_directory: Path) -> str:
    token = create_cluster(root_directory, 3)[0].issue_token()
    wrapper_path = root_directory / "interrupted-wutong"
    wrapper_path.write_text(
        "#!/bin/sh\nexec strace -o /dev/null -e trace=rename "
        f'-e inject=rename:signal=INT:when={1 if IS_CONTROL else 2} {WUTONG} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    machine = Machine(root_directory, 3, wrapper_path)
    with contextlib.suppress(AssertionError):
        machine.configure_node(token)
    assert machine.config_path.parent.exists(), "the first join has written no file"
    machine.program = WUTONG
    try:
        if not machine.config_path.exists():
            machine.configure_node(token)
        machine.start_node()
        machine.wait_for_health()
    except AssertionError as error:
        raise PromiseBroken(f"expected a joined node, got {error}") from error
    return "expected a joined node, got a joined node"


run_scenario(interrupt_join)
