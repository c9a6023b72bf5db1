# Idle substitutes counted as a resync

**Found by.** Independent test of the commands and the web page.

**Symptom.** With one node down, `status` and the page showed the others as resyncing for 10 minutes, while nothing was copied.

**Cause.** `resync.replica_count` was the number of incomplete replicas. A substitute is incomplete, but copies only the last seconds of writes.

**Fix.** The controller reports the idle substitutes of each disk in an added field, and the figure omits them. A controller of 0.2.0 reports none.

**Test.** `test_substitutes_of_stopped_node_do_not_count_as_resync`.
