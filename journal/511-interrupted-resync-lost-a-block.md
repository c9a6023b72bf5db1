# An interrupted resync lost an acknowledged block

**Found by** `RandomFaultTest` in `block_test`, in a run of 300 seeds. An acknowledged block read as absent on every replica.

**Cause.** The target had a later version of the block, which its writer had abandoned. The resync pruned it, and was interrupted before it had copied
the source's version. A merge without the source then served neither, and the next resync pruned the source's copy.

**Fix.** The target first fetches the source's version, and `RevertBlock` exchanges the two in one checkpoint.

**Cost.** One checkpoint for each such block. They are rare, because log replay completes most abandoned writes.

**Test.** `ResyncRulesTest.InterruptedReplacementOfAbandonedVersionLosesNoBlock`.
