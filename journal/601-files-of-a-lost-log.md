# A lost log reverted files that were not listed

**Found by.** An independent test of the known issues.

**Symptom.** After `accept-loss`, unlisted files had their previous contents, and new ones were absent.

**Cause.** Their later state was only in a lost log, and the command listed only broken references.

**Fix.** A log can have a later state only of a block that its node had locked, or had staged at a lock master. When a recovery stalls, each master
makes the staged blocks durable and stores the node's locks. The command collects those before it gives up the log, and lists their inodes as
unverified. A group without stored locks lost its master too, so it lists all inodes of that group, and the owners of its stripes and maps. The files
stay in place, because most are intact. `GroupLossTest` again excuses no path.

**Cost.** The command takes 6 s longer. The list is a superset: about 2/N of all files when 2 of N storage nodes fail together. The map has one
appended field, the lost logs.

**Test.** `RollbackTest.EveryFileThatALostLogRevertsIsListed`, `tests/reproductions/disks/known_k10_accept_loss_omits_reverted_files.py`.
