# Block numbers were reused after a lost log

**Found by.** `GroupLossTest`, with directories that were striped sooner.

**Symptom.** `accept-loss` stopped at `unreserved_block`, and the groups would have handed out those numbers again.

**Cause.** A node had reserved stripes, and peers had written entries into them, while the advanced counters were only in that node's log.

**Fix.** Each group's header records the number of lost logs, and its counters skip ahead when that has risen. Writing headers home first would add a
flush to each first publish. A repair of the counters would come too late, because nodes allocate before it.

**Cost.** Each lost log costs every group 2^-15 of its numbers. One appended field in the header.

**Test.** `RollbackTest.NumbersThatOnlyALostLogReservedAreNotReused`.
