# A listing by the holder of X does not settle a directory's times (open)

**Found by** independent, model-run testing, in 6 of 6 runs, also on 0.3.0. A node called `chmod` on a shared directory and listed it 2 s later. A peer's `stat` then showed the present as `st_mtime`.

**Cause (read).** The lister still has X, so it does not ask the master to settle. The peer's request leaves it with IX, and estimates start.

**Not attempted.** The node could give up IX at each listing after 0.1 s without a change, as the [cleaner](2721-cleaner-counted-as-writer.md) does. The only user of a large directory would then pay a round trip for its next create.

**Test.** `DirectoryTimeTest.TimeStaysAfterListingByNodeThatHasChangedMode` is an expected failure.
