# The record of an earlier stop admitted a rolled-back controller

**Found by** an independent test of the known limits.

**Symptom.** A stopped and was backed up, B was cut off, A and C wrote and crashed, and A was restored. B still had the record of the stop, so A and B served old contents.

**Cause.** Without a quorum, the record was accepted from members that could have missed its deletion.

**Fix.** The record then counts only if no node has seen the member join since its saved map, and at most one storage node, itself included, gives no answer.
Every write needs two storage nodes, so one that answers would have had a later map.

The opposite complaint cannot be fixed: with C down, an orderly restart of A needs `trust-disk`, because no quorum can store its record.
"A restarted" and "A continued with C and was restored" leave the same state on A and on a cut-off B, so a record that is sent by RPC would reopen this bug.

**Cost.** If two controllers with disks are down together, the first that returns can need `trust-disk`. `VoterReport` has a new field.

**Tests.** `VoterAdmissionTest.StopRecordNeedsEvidenceAgainstLaterWrites`, `tests/reproductions/restores/known_k16_rolled_back_controller_is_admitted.py`. `tests/reproductions/controllers/control_orderly_restart_needs_trust_disk.py` shows the open case.
