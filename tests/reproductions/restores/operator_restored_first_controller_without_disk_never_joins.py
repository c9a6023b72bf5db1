#!/usr/bin/python3
"""As operator_restored_first_controller_founds_second_cluster.py, but the data disk is lost."""

import search_path  # noqa: F401
from operator_machines import run_scenario
from operator_restored_first_controller_founds_second_cluster import restore_first_machine

run_scenario(lambda root_directory: restore_first_machine(root_directory, keeps_data_disk=False))
