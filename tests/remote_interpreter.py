"""Evaluates expressions in another process."""

import select
import subprocess
import sys


class RemoteInterpreter:
    """A Python process with `file` open on `path`. It has its own locks, and can stall or die."""

    SOURCE = """
import errno, fcntl, itertools, mmap, os, signal, struct, sys
def raise_interrupted(*_):
    raise OSError(errno.EINTR, "interrupted")
signal.signal(signal.SIGUSR1, raise_interrupted)
path = sys.argv[1]
file = open(path, sys.argv[2], buffering=0)
print("ready", flush=True)
for line in sys.stdin:
    try:
        print(repr(eval(line)), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""

    def __init__(self, path, mode="r+b"):
        self._start_process([sys.executable, "-c", self.SOURCE, path, mode])

    def _start_process(self, command, timeout=60):
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                        bufsize=0)
        assert self.read_result(timeout) == "ready"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait(60)

    def send_expression(self, expression):
        self.process.stdin.write(f"{expression}\n".encode())

    def read_result(self, timeout=60):
        """Returns the repr() of the value, the name of the errno, or None after `timeout`."""
        if not select.select([self.process.stdout], [], [], timeout)[0]:
            return None
        return self.process.stdout.readline().decode().strip()

    def evaluate_expression(self, expression):
        self.send_expression(expression)
        return self.read_result()
