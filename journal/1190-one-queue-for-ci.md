# The tests on real mounts run from one queue

**Problem.** CI took 31 minutes on 32 cores. Its stages ran in series, and a reproduction reserved 3 cores while it used a third of one.

| Option | Numbers | Verdict |
| --- | --- | --- |
| One queue of pytest files and reproductions, longest first, with reserved cores | 11,411 s of jobs took 858 s on 24 cores, beside other builds | Chosen |
| clang-tidy 22, which skips system headers | Two files: 8.1 and 10.5 s, against 22.0 and 28.1 s with version 19 | Chosen. It then fits on 8 cores beside the queue. |
| Shards for the long GoogleTest programs | One shard of `sim_test` still took 188 s under load | Chosen; single long tests now bound that stage. |
| A precompiled header of the common libraries | Four files compiled 5 to 20% faster | Rejected: most time is spent on templates and optimization. |
| Lint on the same cores as the nodes, at idle priority | Not built | With autogroup, a priority counts only within its session, and a starved node loses its lease. |

The scripts of open bugs could not fail CI, so they run only with `--full`.

**ThreadSanitizer.** Its first reports were false, of two kinds. Threads with their own descriptor tables reuse descriptor numbers, and cpp-httplib
initializes a static regular expression under a guard that is not instrumented. The test filters those reports; a suppression file would have to name
every call that opens a descriptor. The sanitizer also treats `clone` with `CLONE_VM` as a fork, and aborts.

**Wrong guesses.** `exitcode=0` was meant for the filtered reports, but also hid that abort, so the test now reads fatal errors from the reports too.
A burst of `SIGTERM` alone did not hit the interval in which the signal had its default action; delaying `rt_sigaction` with `strace` does.

**Forcing a blocked notification.** That test polled for a notifier thread that waits for a directory's lock. It now pauses a diskless node that holds the lock of a file
in that directory, so that a lookup keeps the kernel's lock until the fence.
