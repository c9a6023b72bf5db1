#!/usr/bin/python3
"""As replicas_open_file_overwrites_others_after_snapshot.py, with a snapshot that is 20 s old."""

import search_path  # noqa: F401
from operator_machines import run_scenario
from replicas_open_file_overwrites_others_after_snapshot import restore_cluster

run_scenario(lambda root_directory: restore_cluster(root_directory, snapshot_age=20))
