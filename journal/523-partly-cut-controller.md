# A partly cut-off controller fenced healthy nodes and kept its term

**Found by** an independent test of the control plane.

**Symptom.** Nodes that could not reach the active controller were fenced and stayed out for as long as the fault lasted, although they reached both standbys.

**Cause.** The controller resigned only after it had lost most of the nodes that had reached it in this term.

**Fix.** Nodes without an answer already call every standby. A standby that two of them call for 0.7 s, while the term's holder keeps committing, takes the term.
The term changes by compare-and-swap, which is safe at any time. A standby does so once per search, and at most every 30 s, because a node that
receives nothing searches for ever, and each new term restarts the timers of merges. Resigning before every double fence was rejected: it would delay real double failures by a lease per controller.

**Cost.** Up to one term change per standby before nodes with a one-way fault are fenced. `WatchMapRequest` has a new field. A single node that cannot reach the active controller is still fenced.

**Tests.** `PartialPartitionTest`, `tests/reproductions/controllers/control_partly_cut_controller_stalls_cluster.py`, `tests/reproductions/controllers/control_unreachable_standby_keeps_term.py`.
