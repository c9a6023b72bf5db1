"""Runs outside programs for the cases that concern a studio's tools."""

import harness
from harness import IS_CONTROL, run_case  # noqa: F401


def run_command(*arguments, timeout=600):
    """Returns the standard output of a command that must succeed."""
    return harness.run_command(*arguments, timeout=timeout).stdout.strip()


def run_program(*arguments, **options):
    """Returns the CompletedProcess for any exit code."""
    return harness.run_command(*arguments, check=False, **options)
