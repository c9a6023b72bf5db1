# A planned shutdown counted as a crash

**Found by** an independent test of the control plane.

**Symptom.** After a shutdown as in the runbook, one machine that did not boot made half of all groups unavailable.

**Cause.** The last replicas of a group wait for a successor until the stop timeout, and the node then exited without saving its seals.

**Fix.** After the timeout, the node ends its incarnation locally and saves the seals, as after a fence that the process survives. The save has a timeout, so a hung system disk blocks neither a stop nor a rejoin.

**Cost.** A stop can take 5 s longer.

**Tests.** `tests/reproductions/controllers/control_planned_shutdown_needs_every_node.py`.
