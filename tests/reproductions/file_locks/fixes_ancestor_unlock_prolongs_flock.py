#!/usr/bin/python3
"""LCK-3: a flock is free after its last close, also while an ancestor unlocks another file."""

import os
import sys
from pathlib import Path

script_path = Path(__file__).with_name("fixes_flock_outlives_last_close.py")
os.execv(script_path, [script_path, "--unlock", *sys.argv[1:]])
