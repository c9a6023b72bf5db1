# Intermittent failures of CI

**Problem.** Two CI runs in a row had one failure each. The first is [entry 1760](1760-sync-ended-the-check-of-a-close.md). The second was the death test of the event loop's thread check, under ThreadSanitizer.

## The thread check

`RunTask` spawned its task, which runs at once until its first suspension, and only then recorded the running thread. The test's task had started a worker by then.
A worker that won the race passed the check, and put a waiter without a coroutine on the run queue. The sanitizer reported that race, and the crash had the wrong exit status.

| Version | Failures under ThreadSanitizer, on four busy cores |
| --- | --- |
| With an atomic thread id, which was the first fix | 78 of 400 |
| The task starts after the thread is recorded | 0 of 600 |

The first fix had read the report as a race on the id. It had not repeated the test, which takes 20 ms. The test now joins the other thread, so it has no race, and fails on the old code in every run.
The check precedes each write to the queues. The other death tests start no thread that outlives a call.

## A kill before the watchdog is ready

With seven clusters on two cores, `test_new_mount_keeps_restrictions_of_sandboxes` found its views disabled after a kill.
The first guess was the limit of 2 s for the watchdog's scan of the namespaces. That scan takes 60 ms among 830 processes.
The script that measured it found no watchdog at all just after `wutong mount`. The process needs 20 ms of CPU time to load its program, and dies with its node until then.
The failing kill came 1 s after such a mount. That it fell into this interval is inferred, not traced.

The result is that of a double kill: a fence by the lease, and disabled views. It is safe, but many tests expect the other path.

| Option | Verdict |
| --- | --- |
| The node waits for the watchdog before it mounts | It would block the event loop of a node that has a lease, for longer on a starved machine. |
| Each test waits | Dozens of tests kill a node that they have just started. |
| `kill_nodes` and `list_watchdogs` wait for the watchdog's name | Chosen. |

## Other changes to tests

| Test | Cause |
| --- | --- |
| `test_close_during_restart_releases_lock` | The child that ran the restart inherited the descriptors with flocks. An earlier process now starts it. |
| `test_lost_lock_stays_lost_and_crash_ends_kept_lock` | It needed the start within the crash timeout of 5 s. |
| `test_installed_files_work` | Its machine saw the host's mounts in `/dev/shm`. |
| `test_killed_watchdog_that_waits_for_page_exits[True]` | It looked for the aborter at the wrong descriptor, and its expected failure hid that assertion. |

The single hang of the first of these ([entry 1701](1701-mount-that-survives-a-crash.md)) is still untraced. A reading of the drain, the release of restored locks and the grace period found no lost wake-up.
Its symptom is exactly that of the bug for which the test was written, which had been fixed 85 minutes earlier. So a stale program is a second guess.
The lent priority that once starved a node cannot be the cause: it was added after that hang.

In one earlier run, two runbook scripts and the guest's cluster failed in their set-up. Another test of that run got `ENOSPC` from the machine's disk, which is the probable cause.

## Repetitions

All ran on four saturated cores, without a failure.

| Program | Plain | ThreadSanitizer |
| --- | --- | --- |
| `real_runtime_test` | 100 of the loop's tests | 22 |
| `daemon_test` | 158 | 643 |
| `etcd_test` | 7 | 6 |
| `fuse_linux_test` | 701 | |
| `security_test` | 62 | |
| `bench_test` | 55 | |
| `test_nodes_have_no_data_race` | | 17 |

`scripts/test.sh --quick` took 443 s on two cores of a busy machine, after the build: 208 s for the unit tests, 23 s for lint and 210 s on real mounts.
