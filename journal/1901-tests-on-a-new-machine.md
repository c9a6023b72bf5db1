# The tests failed on a new machine, and five on an overloaded one

**Found by** an independent, model-run check of release 0.3.0 on a fresh machine.

| Failure | Cause | Fix |
| --- | --- | --- |
| `test_installed_files_work`, always | `install-dependencies.sh` masks `etcd.service` before it installs the package. The test machine is an overlay of the host, so `systemctl enable etcd` failed there. Hosts that had the package before that script masked it hid this. | The test unmasks the unit in its own overlay. |
| `local up`: "does not answer", twice | Its last step gave each mount 20 s, although the start may take 120 s. A mount that recovers from a crash waits for every runnable thread of the machine, which is the probable delay; those runs' logs were not kept. | That step has the timeout of the start. |
| Two tests in QEMU | The guest's `nice -10` had no effect against nodes. With autogroups, a nice value counts only within a session, and each node has its own. So a guest shared one session's weight with all of pytest. | QEMU gets a session and an autogroup of nice -15. |
| `test_late_caller_of_paused_node_causes_stale_read_without_rule` | The fence had to end within the 8 s of starvation, and an ordinary thread then had to call `fstat` within the cache timeout of 1 s. | The starvation ends when the peer's `chmod` has returned, and the real-time caller itself repeats the `fstat`. |

A guest that runs `true` on three cores, beside six spinning sessions of nice -10, took 32 and 35 s before, and 13 and 14 s now, in alternating runs.
That makes a guest's starvation less likely, but not impossible. `-icount` would make its clock independent of the host, but excludes the parallel CPUs that those tests' races need. It was not tried.

The late caller's negative control still needs the node's pause to start within 1 s of its reply. It repeats only an attempt that has missed that time. Five unconditional attempts, as its two siblings have, were judged less strict by an independent check.

**Also found.** The only test of an upgrade by `node restart` under load was skipped by default. It now runs alone in CI, from the real release 0.3.0 too, and with a rollback.

`test_stopped_controller_votes_at_once_after_another_has_died` once hung for 20 minutes. A thread of its load had a file open when the quorum ended, and the forked `wutong local start` waited in the `close` of that inherited descriptor.
Starting the node from another shell released it. `PublishLoad` now makes the same calls in worker processes.

`test_backfill_resumes_after_a_second_failure` assumed that a node lacks exactly a third of 768 MiB, and allowed 32 MiB more. In 1 of 3 runs of this release, and 1 of 2 of 0.3.0, it had started with 480 MiB instead of 512, and copied the 288 that it lacked.
The bound now follows from that node's used bytes. Its wait also read two statuses, and could end after 68 MiB; it now reads one.

`operator_accept_loss_fails_beside_lost_found_link` once failed in its set-up, because the two lost disks left no inode without an entry. Its 2,000 files are now in 16 directories instead of 4. That is less likely to miss, but not certain.
