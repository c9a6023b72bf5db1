"""Network namespaces, and a switch that connects them."""

import contextlib
import ctypes
import subprocess

from posix_support import run_command

CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def enter_new_network_namespace():
    """During the block, this thread and its new children have only a loopback interface."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        assert libc.unshare(CLONE_NEWNET) == 0, "cannot create a network namespace; root is needed"
        try:
            run_command("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


class NetworkNamespace:
    """Exists until `close`, or until this process and the namespace's other processes exit."""

    def __init__(self):
        self._holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._holder.stdout.readline(), "cannot create a network namespace; root is needed"
        self.pid = self._holder.pid

    def run_command(self, *arguments, input=None):
        return run_command("nsenter", f"--net=/proc/{self.pid}/ns/net", *arguments, input=input,
                           timeout=180)

    def configure_network(self, *commands):
        self.run_command("ip", "-batch", "-", input="\n".join(commands))

    def close(self):
        self._holder.kill()
        self._holder.communicate()


class Switch(NetworkNamespace):
    def __init__(self):
        super().__init__()
        self.configure_network("link add name switch up type bridge")

    def connect_namespace(self, pid):
        """Gives the network namespace of process `pid` an interface eth0 on this switch."""
        self.configure_network(f"link add name port{pid} master switch up type veth "
                               f"peer name eth0 netns {pid}")
