# A paused virtual machine gives stale answers (not fixed)

**Found by** a comparison of the manual with the promises.

**Cause.** A hypervisor stops the guest's clocks together with its processors. The node counts a pause against its lease only if a clock of the
host shows it.

**Why it stays.** Without such a clock, a guest that was paused for a minute between two instructions has the same state as one that was not.
Only a message can tell them apart, so each cached answer would need a round trip to a controller. Even that would not cover a load from a mapping,
`sendfile`, or a path walk through cached directories: the kernel answers those before any thread of the node has run. No fix was built.

**Test.** `PausedMachineTest.ReadsNoStaleContentsAfterUndetectedPause` in the simulation, which is expected to fail. No test shows the kernel's part.
