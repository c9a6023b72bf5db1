# The list of an interrupted `accept-loss` did not survive a reboot

**Found by** reading, in [entry 1999](1999-repeated-accept-loss.md).

**Fix.** The list is in the node's data directory, and stays until a run on that machine completes. A run that has no such list, in a cluster with an earlier loss, says that it omits those paths and where they are.

**Not built.** Raw blocks in an available group could hold the list for every machine. `fsck` of release 0.3 would free them as orphans, and no group need be available.

**What remains.** The list is lost with that machine.

**Test.** `test_repeated_accept_loss_lists_the_paths_of_the_interrupted_run`.

**Cost.** None for file calls.
