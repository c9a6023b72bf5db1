# A drop of a link's rate fenced its node

**Found by.** Review of the tests' history.

**Symptom.** A sending node was fenced when its link became 100 times slower.

**Cause.** The send window followed the rate of the last 150 ms, and heartbeats waited behind all of it. Its upper limit had been removed for speed (165), together with the test's failing seed.

**Fix.** The window has at most 16 MiB again, which is 2 s of the slowest supported link. Many writers can still fill a deep queue before one receiver.

**Cost.** Streaming reads were up to about 10% slower with the limit in the measurement of 165.

**Test.** `ColdReadTest.DropOfLinkRateDuringReadsFencesNoNode`; without the limit, 3 of 3 seeds fenced a node. `AbruptDropOfLinkRateFencesNoNode` is restored with its original seeds, but now passes without the limit too.
