#!/usr/bin/python3
"""VIS-1: an unlock commits the mapped stores of a holder whose main thread has exited."""

import os
import sys
from pathlib import Path

script_path = Path(__file__).with_name("fixes_daemon_unlock_omits_mapped_stores.py")
os.execv(script_path, [script_path, "--main-thread-exit", *sys.argv[1:]])
