# Real-time priority without a bound

**Found by** an independent, model-run review of the code against Linux's source.

**Symptom.** A node without `CAP_SYS_NICE` that had real-time priority through `RLIMIT_RTPRIO` was never demoted. It believed that it was, so it could also resume busy polling at that priority.
The packaged unit has the capability, and was not affected.

**Cause.** The promotion sets `SCHED_RESET_ON_FORK`, and the demotion cleared it. `sched_setscheduler` refuses that without the capability, and its result was ignored.

**Fix.** If clearing the flag is refused, the demotion keeps it. The governor records a change only once the kernel has accepted it, and repeats a refused one.
Always keeping the flag was rejected: it resets the nice value of every later thread, also after a restart by `exec`. `BoostThreads` never sets the flag, so it does not have this mistake.

**Test.** `DemotesThreadWithoutCapabilities` drops a promoted thread's capabilities. A whole node with `RLIMIT_RTPRIO` was not run, because the test machine cannot raise that limit.

**Cost.** One failed system call for each demotion of such a node.
