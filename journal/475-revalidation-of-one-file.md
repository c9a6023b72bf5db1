# One unavailable file stalled a rejoined node

**Found by.** An independent test of open leads.

**Symptom.** After a fence, a node with an unflushed write to an unavailable group could read no file.

**Cause.** The session became ready only when every open file had been revalidated.

**Fix.** It waits for 1 s, and then only the calls on the remaining files wait. A lost create still delays the whole session, because any lookup or
listing could show its absence.

**Cost.** None.

**Tests.** `tests/reproductions/writes/leads_open_file_keeps_rejoined_node_stalled.py`.
