# A deletion beside a full substitute missed its time limit again

**Found by** one of three whole CI runs. `leads_deletion_fails_substitute_disk` ended after 68 s with its deletion still running, no failed disk, and the substitute at 100.5%.

**Probable cause.** From 99% on, discards are paced, and this script's then take about 80 s ([1380](1380-full-substitute-drops-data-tombstones-again.md)). [Entry 1480](1480-recent-writes-leave-space-on-a-substitute.md) stops copies of file data at 98%,
but not those of small blocks, nor a resync that may use the reserve; two replicas were being moved to that disk. Whether the deletion was slow or hung is not known.

**Attempts.** Nine runs each of 803881f3 and df5f76f1, on an overloaded machine, did not show it. Their deletions took 16 to 32 s and 14 to 25 s, and ended with the substitute at 97% or less. So no fix could be tested, and a regression is neither shown nor excluded.

**Meanwhile** exactly that outcome is an expected failure. A failed disk, an error of the deletion, or an unfinished one beside a substitute below 99% still fails the test. Its limit is unchanged.

**Next.** Force the state with a rebalancing that is in progress at the failure, and apply the 98% to every copy that cannot finish.

**Since then** [entry 2380](2380-copies-filled-a-substitute.md) has forced both states and fixed them, and the test is strict again.
