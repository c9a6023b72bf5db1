# `accept-loss` aborted a recoverer

**Found by.** An independent test of the operator's runbooks.

**Symptom.** After `--log N`, a healthy node exited with "below horizon".

**Cause.** The recovery continued after its incarnation had left the map, and a refused rewrite aborted the node.

**Fix.** A recovery checks the map after it has read the log and before it replays it. A refused rewrite is an error of
that attempt.

**Cost.** None.

**Test.** `tests/reproductions/disks/leads_accept_loss_aborts_recoverer.py`.
