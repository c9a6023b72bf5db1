# A refusal of the upgrade from 0.1 never ended

**Found by.** Independent test of the operator's tools.

**Symptom.** One node was upgraded a few seconds late. From then on, every node exited every 3 s with the old message.

**Cause.** A node repeated a peer's refusal for 2 s, and systemd restarted the peer after 1 s.

**Fix.** A node reports only a refusal that it has observed. After a peer's, it reports that it is not ready, and exits.

**Cost.** A node without a disk can wait instead of exiting, if the refusing node is no controller.

**Test.** `runbook_upgrade_refusal_never_ends.py`.
