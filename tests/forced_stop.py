"""The arguments of a stop that injects a fault, and so may take a last replica offline."""

import subprocess


def get_forced_stop_arguments(program):
    """An earlier release lacks `--force`, and always stops as with it."""
    usage = subprocess.run([program, "node", "stop", "--help"], capture_output=True, text=True,
                           check=True).stdout
    return ["node", "stop", *(["--force"] if "--force" in usage else [])]
