#!/usr/bin/python3
"""The recovery of a log whose last checkpoint is missing fails for ever.

Trigger and control: those of leads_old_checkpoint_aborts_every_node.py.
"""

import os
import sys
from pathlib import Path

SCRIPT = Path(__file__).with_name("leads_old_checkpoint_aborts_every_node.py")
os.execv(SCRIPT, [SCRIPT, "--health", *sys.argv[1:]])
