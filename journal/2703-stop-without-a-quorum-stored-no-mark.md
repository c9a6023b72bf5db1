# A stop without a quorum stored no mark

**Found by** independent, model-run testing. Two of three controllers stopped, and then a job's node. After the next start, the job renamed its partial frame over the good one, and exited with 0.
So it did after its node had exited because the cluster had deleted it.

**Cause.** The [marks of a stop](2504-a-stop-left-no-mark.md) need a lease. The stop gave up after its timeout, and the list of new files ended with the process. So did any other pending loss.

**Fix.** The exiting process writes those inodes to `unstored-losses` in the runtime directory. The next one makes them pending losses, as after a crash, and removes the file once they are stored.
The mount supplies the list, because the close of a handle with a stalled write never reaches the file system. It omits a file that a peer may have rewritten, by the watchdog's rule.
A truncation after the node's fence cancels the loss. A deleted node returns without a fence, so after a failure the limit is 4 ticks after the last one that the node knew.
One run confirmed that a peer's rerun stays usable then. No test does, because no command shows the tick, and it would depend on a sleep.

**Tests.** `tests/test_stop_without_quorum.py`. The first version passed without the fix: during its lease, a node logs the marks on its own disk.

**Cost.** One failed `open` and `unlink` at each start.

**Still open.** A peer can rename the file until the node has started again. A peer's rerun is marked too if it fell into an earlier fence, which ends the lock without a request, or if it followed the stop without `O_TRUNC`.

**What failed.** An independent, model-run test found two bugs in the first version. The filter for a peer's rerun read the watchdog's table after the mount had cleared it, so a plain shutdown marked complete frames; the handle table now has its own set.
And a crash of the next process replaced the loaded losses with its own; they are now merged. `test_stop_without_quorum_marks_no_rerun_*` covers both.

A file that release 0.3.0 has opened gets no mark either, because that release does not record which files are new. Counting all its written files would mark each appended log and database, so that was not built.
