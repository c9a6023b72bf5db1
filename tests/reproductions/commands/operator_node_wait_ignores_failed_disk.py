#!/usr/bin/python3
"""As operator_any_machine_stops_after_node_wait.py, after the loss of a data disk."""

import search_path  # noqa: F401
from operator_any_machine_stops_after_node_wait import stop_each_machine
from operator_machines import run_scenario

DAMAGES = {"lost data disk": lambda machine: machine.disk_path.unlink(), "crash": lambda _: None}

run_scenario(lambda root_directory: stop_each_machine(root_directory, DAMAGES))
