# A deposed controller kept a node from rejoining

**Found by** an independent test of the control plane.

**Symptom.** A restarted node's mount hung for as long as the first controller was cut off from the other two.

**Cause.** That controller could not learn that it had lost the term, and kept serving its old map, with which the active one refuses a join.

**Fix.** A controller that has not committed for 1.2 s refuses to serve a whole map.

**Cost.** None.

**Tests.** `tests/reproductions/controllers/control_deposed_controller_blocks_rejoin.py`.
