# A restored etcd issued ticks again

**Found by.** Independent test of the operator's tools.

**Symptom.** The only controller was restored from a snapshot of the current epoch. Health became `ok`, and a node aborted after the next restart.

**Cause.** The tick advances without an epoch, and only epochs were compared. New versions were below the floors of the disks.

**Fix.** Heartbeats and joins carry the latest tick that the process or its disks' floors show. One from a storage node that exceeds the controller's advances it by 2^20.
A node without a disk is fenced instead, because the disks may have been restored too.

**Cost.** Added fields.

**Test.** `runbook_restored_only_controller_reuses_ticks.py`.
