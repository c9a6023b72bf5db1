"""Lets a script import the modules of lib/ and of tests/. Each subject links to this."""

import sys
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(DIRECTORY / "lib"), str(DIRECTORY.parent)]
