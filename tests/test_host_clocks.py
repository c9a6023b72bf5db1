"""A node protects its answers from clocks that stop during a sleep or a hypervisor's pause."""

import os
import subprocess

import pytest

from local_cluster import WUTONG, run_wutong, wait_until

# The node sees the first argument as /proc/cpuinfo, and no PTP clock.
REPLACE_HARDWARE = 'mount --bind "$0" /proc/cpuinfo; mount -t tmpfs none /sys/class; exec "$@"'


def test_sleep_hook_suspends_grants(cluster):
    stat_count = 20

    def count_requests():
        return cluster.measure_counters(
            2, lambda: [os.stat(cluster.mounts[2]) for _ in range(stat_count)]
        )["fuse_getattr_requests_total"]

    wait_until(lambda: count_requests() < stat_count)
    run_wutong("sleep-hook", "pre", "--config", cluster.get_config_path(2))
    assert count_requests() >= stat_count
    run_wutong("sleep-hook", "post", "--config", cluster.get_config_path(2))
    wait_until(lambda: count_requests() < stat_count)


@pytest.mark.parametrize("cpu_flags", ["fpu hypervisor", "fpu"])
def test_status_warns_only_in_guest_without_ptp_clock(cluster, tmp_path, cpu_flags):
    (tmp_path / "cpuinfo").write_text(f"flags\t\t: {cpu_flags}\n")
    selector = ["--config", cluster.get_config_path(2)]
    cluster.stop_node(2)
    subprocess.run(["unshare", "--mount", "sh", "-ec", REPLACE_HARDWARE, tmp_path / "cpuinfo",
                    WUTONG, "node", "start", *selector], check=True, timeout=180)
    assert ("ptp_kvm" in run_wutong("status", *selector).stdout) == ("hypervisor" in cpu_flags)
