# Quotas and `wutong du` counted the files of `/lost+found` in their old directories

**Found by** an independent, model-run test of snapshots and quotas: 809 inodes in place of 704, for good.

**Cause.** The repair set the parent and name only of a directory, and never the quota's tag.

**Fix.** It sets all three for every inode.

**Cost.** None.

**Test.** `LostMetadataTest.DryRunListsDirectoryOfBucketAndItsFileGetsTheNewParent` checks the parent. The tag was checked with the reproduction on real nodes.
