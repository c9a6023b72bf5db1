# A node answered calls before it had locked its open files again

**Found by** a CI run under extra load: `test_peer_changes_program_only_after_it_exits` truncated a running program after its node had rejoined and answered a `stat`. It is the bug of [2606](2606-program-locks-return-after-a-rejoin.md).

**Cause.** A new incarnation requested the locks of its running programs, its writable handles and its open files in the background, and became ready at once.

**Fix.** It waits for those requests, within the deadline of 1 s that it already had for files with buffered writes. A restart does not wait, because its reservation protects the files.
The lock query that 2606 had added to the differential test is removed again.

**Cost.** A rejoin with open files takes one more round trip, and 1 s more if one of their groups is unavailable. After that second the window is open as before. This was not timed.

**Wrong guess.** 2606 held that a bounded wait "would only shorten that time". It closes the window whenever the groups are available. Leaving it also left a second test that failed now and then.

**Test.** `RunningProgramTest.NodeAnswersAfterFenceOnlyWhenItsProgramIsBusyAgain` fails without it.
