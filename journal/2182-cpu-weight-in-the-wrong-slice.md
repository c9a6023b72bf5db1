# The CPU weight ranked the node only among services

**Found by** an independent, model-run review of the unit against systemd's manual.

**Cause.** A cgroup's weight counts among its siblings. With `CPUWeight=1000` in `system.slice`, the node shared that slice's half of the CPUs with a busy `user.slice`.
The setting also enables the cpu controller, so the nice value of -10 did not count against other slices either. This matters whenever the node has no real-time priority.

**Fix.** The service runs in `wutong.slice`, a child of the root with a weight of 1000.

**Upgrade.** Under systemd 252, a running service stayed in `system.slice` through a reload, a restart and a crash, and all three worked. Its helper processes keep the old cgroup in use.
So the service keeps its own `CPUWeight`, and the slice takes effect at the next boot. A new installation ran in `wutong.slice`.

**Test.** `test_installed_files_work` checks the two files, and the package's reproductions boot and shut down with them. The shares were not measured: the test machine's cgroup v2 has no cpu controller.

**Not changed.** With `CONFIG_RT_GROUP_SCHED` and cgroup v2, any CPU weight makes real-time priority fail. Debian and Red Hat disable that option, and without the weight the node would lose to renders
on every machine where another unit enables the controller. The advice of `wutong doctor` named a file that only cgroup v1 has, and now covers both.
