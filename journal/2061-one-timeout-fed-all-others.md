# After one short pause, renames onto one name stayed at 4 a second

**Found by** independent, model-run testing of the speed changes. 47 nodes renamed onto one name, and its reader was paused for 0.6 s. No rename ended for 12 s, and the rate then stayed at 2 to 6 a second instead of 170. No release has it.

**Cause.** The fix of [entry 2057](2057-exchange-of-file-and-directory-never-ended.md) made a call keep its file pinned after a timeout, while it queued for the bucket. Each call ahead of it then timed out on that file,
and did the same. [Entry 2162](2162-renames-onto-one-name.md) had rejected exactly that rule; we took it back in a hurry, and guessed that it would cost one timeout for each caller, once.

| Option | Verdict |
| --- | --- |
| Keep the order only for an exchange with a directory | On paper. The livelock needs only some directory in X, as when the source is in an inline one. |
| **After a timeout, wait for the file alone, and unpin it** | Chosen. The livelock came from pinning the file during the next wait for a *directory*, which such a call no longer does. The timeout doubles again. |

**Tests.** In `HotNameTest.RenamesResumeWhenSlowReaderAnswers`, seven nodes took 6.1 s after a pause of 0.6 s, and now take under 1.1 s. `ExchangesOfFileAndDirectoryEnd` and the new `ExchangesWithInlineDirectoryEnd` guard against the livelock.

**Cost.** One more turn in the file's queue after a timeout.
