#!/usr/bin/python3
"""Stands in for systemctl on a test machine. It runs the installed unit as its settings say."""

import configparser
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

SUPERVISOR_PID_PATH = Path("/run/wutong-supervisor.pid")
NOTIFY_SOCKET_PATH = Path("/run/notify")
# Without systemd, the real program still enables and disables units.
OFFLINE_SYSTEMCTL = ["/usr/bin/systemctl", "--root=/"]


def read_unit():
    unit = configparser.ConfigParser(interpolation=None)
    lines = Path("/usr/lib/systemd/system/wutong.service").read_text().splitlines()
    # This key may be repeated. tests/reproductions runs its commands under the real systemd.
    unit.read_file(line for line in lines if not line.startswith("ExecStartPre="))
    service = unit["Service"]
    assert (service["Type"], service["KillMode"], service["Restart"]) == (
        "notify", "process", "on-failure")
    return unit


def supervise_service(service):
    is_stopping = False

    def stop_process(*_):
        nonlocal is_stopping
        is_stopping = True
        process.terminate()

    signal.signal(signal.SIGTERM, stop_process)
    while not is_stopping:
        process = subprocess.Popen(service["ExecStart"].split(), cwd="/",
                                   env={**os.environ, "NOTIFY_SOCKET": str(NOTIFY_SOCKET_PATH)})
        if process.wait() == 0:
            return
        time.sleep(int(service["RestartSec"]))


def start_service():
    unit = read_unit()
    if SUPERVISOR_PID_PATH.exists() or not Path(unit["Unit"]["ConditionPathExists"]).exists():
        return
    NOTIFY_SOCKET_PATH.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind(str(NOTIFY_SOCKET_PATH))
        listener.settimeout(60)
        with open("/srv/journal", "a") as journal:
            supervisor = subprocess.Popen([sys.argv[0], "supervise"], stdout=journal,
                                          stderr=journal, start_new_session=True)
        SUPERVISOR_PID_PATH.write_text(str(supervisor.pid))
        assert listener.recv(100) == b"READY=1"


def stop_service():
    if not SUPERVISOR_PID_PATH.exists():
        return
    pid = int(SUPERVISOR_PID_PATH.read_text())
    deadline = time.monotonic() + int(read_unit()["Service"]["TimeoutStopSec"])
    os.kill(pid, signal.SIGTERM)
    while Path(f"/proc/{pid}").exists():
        assert time.monotonic() < deadline, "the node did not stop within TimeoutStopSec"
        time.sleep(0.05)
    SUPERVISOR_PID_PATH.unlink()


def run_command(arguments):
    match arguments:
        case ["supervise"]:
            supervise_service(read_unit()["Service"])
        case ["start", "wutong"]:
            start_service()
        case ["stop", "wutong"] | ["reboot"]:  # The test then switches the machine off and on.
            stop_service()
        case ["restart", "wutong"]:
            stop_service()
            start_service()
        case ["reload", "wutong"]:
            subprocess.run(read_unit()["Service"]["ExecReload"].split(), cwd="/", check=True)
        case ["disable", "--now", name]:
            subprocess.run([*OFFLINE_SYSTEMCTL, "disable", name], check=True)
            if name == "wutong":
                stop_service()
        case _:
            sys.exit(subprocess.run([*OFFLINE_SYSTEMCTL, *arguments]).returncode)


if __name__ == "__main__":
    run_command(sys.argv[1:])
