# Sleeping workstations, and guests without a PTP clock

**Problem.** The kernel's timeouts count ticks, which stop during a sleep. After it, a `stat` could use a grant from before, until the watchdog got a CPU.

| Option | Result |
| --- | --- |
| Stop the node before a sleep | Every open file and working directory would fail. |
| Invalidate once in the hook | Programs run until the freeze, and get new grants. |
| Suspend grants until the machine resumes | Chosen. The hook waits 1.2 s, in which the node ends the earlier grants as it always does. |

The hook is a unit of `sleep.target`, because systemd does not search `/usr/local` for sleep scripts. No machine was put to sleep: the test counts requests.

**Guests.** The unit loads `ptp_kvm`. The warning about a missing PTP clock is under `this_node`, not in the cluster's `warnings`: only that node knows it, and scripts take an empty list for a healthy cluster.

**Tests.** `tests/test_host_clocks.py`.
