# 170: The package under real systemd

**Problem.** The unit had only run under a stand-in for `systemctl`, which has no dependencies, mount units or start limit.

**Method.** Four `systemd-nspawn` containers of Debian 12 (systemd 252) on one bridge: three controllers with loop devices and
`--mount`, and a workstation with the manual's fstab entry. On each, a root service ordered after `remote-fs.target` published 30
files a second by absolute path. After each step, another machine read every acknowledged file. The disks were in memory, so no
power loss was tested. Containers have no udev, and did not permit the OOM exemption or `mlockall`.

With `--mount`, nothing was lost by a restart, a stop, `SIGKILL`, a reinstallation, a reboot with a file open, or a simultaneous
power-off, in which two controllers waited for their 30 s timeout. Services with `PrivateTmp` or `ProtectSystem=strict` saw the
replaced mount. After a removal and reinstallation of the package, a publisher that started together with the node wrote 2 files to
the local directory, because `remote-fs.target` was already active. The manual now gives render services a `mountpoint` check.

## The manual's fstab entry lost files

| Acknowledged files that went to the local directory | `_netdev,nofail,x-systemd.requires=wutong.service` | `_netdev` |
| --- | --- | --- |
| Restart | 5 | 0 |
| Stop and start | 116, and the mount did not return | 0 |
| `SIGKILL` | 3 | 0 |
| Reinstallation and restart | 4 | 0 |
| Two reboots | 2 and 3 | 0 |

`Requires` makes systemd unmount when the node stops, which defeats the dead mount of [102](102-dead-mounts.md). `nofail` removes
the ordering before `remote-fs.target`, and is not needed: a failed `_netdev` mount does not stop the boot. `mount` does not pass
`x-` options to the helper, so `doctor` checks the entry.

## A dead node that never exited

Under load, the fifth `SIGKILL` sent while a notifier thread was blocked left a zombie. The unit stayed active and the mount hung
until the reader was killed. The thread waited for a page whose `READ` was unread, and its cloned device kept the connection open.
[041](041-kernel-invalidation.md) left this case to a forced unmount, which nothing runs under systemd. `SIGABRT`, as from a failed
`CHECK`, hung at the first attempt: a core dump waits for all threads before any descriptor is closed.

| Option | Verdict |
| --- | --- |
| `WatchdogSec`, and a forced unmount in `ExecStopPost` | Not built: it runs only after the stop timeouts, and only under systemd. |
| The watchdog aborts the connection by its path | Not built: it needs root, and could abort the next node's mount. |
| `PR_SET_DUMPABLE` of 0 | Not built: no more core dumps. |
| **The watchdog outlives the main thread and answers `ENOTCONN`; a handler of fatal signals closes the device and signals it** | **Chosen.** No hang in 30 such kills and 15 aborts. |

If the watchdog is killed too, a new node aborts its predecessor's connection. systemd starts none while the zombie exists, so
that case has a runbook.

## Smaller defects

| Defect | Fix |
| --- | --- |
| A mistyped `--disk /dev/nvme1n2` became a disk *file* in `/dev`, which is in memory, and `doctor` accepted it. A device that was absent at a start was replaced by such a file. | `init`, `join`, the node and `doctor` require a block device there. |
| If the address appeared more than 6 s late, systemd's start limit left the node down. | No limit. A controller with a wrong disk then restarted 72 times in 90 s; no publish elsewhere failed or took over 40 ms. |
| `init` and `join` said to run `wutong node start`, which bypasses the unit. | They name `systemctl start wutong`. |

## The dashboard and the configuration file

Grafana was not available, so the 18 panels' queries ran on Prometheus with the packaged configuration. They matched independent
figures: 119 publishes/s of 3,000 bytes and 357 kB/s; 7.5% CPU against 7.2% from `/proc`; 7.4% of the space, as in `wutong df`; 32
degraded groups, as in `wutong status`. "Stalled requests" was empty in a healthy cluster, and now also has the total.

Of 26 variants of a configuration file (encodings, line ends, quoting, missing keys), 12 were read correctly and 14 were refused
with the key or the line. None was misread.
