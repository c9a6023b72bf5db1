#!/usr/bin/python3
"""A flock does not end the refusal of a former holder whose mapping had an OFD lock."""

import os
import sys
from pathlib import Path

script_path = Path(__file__).with_name("flushes_second_lock_revives_mapped_holder.py")
os.execv(script_path, [script_path, "--flock", *sys.argv[1:]])
