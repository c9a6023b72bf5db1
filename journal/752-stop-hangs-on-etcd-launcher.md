# A stop just after a change of controllers never ended

**Found by.** Repeated runs of `operator_new_cluster_never_forms_after_reboot.py`.

**Symptom.** `wutong node stop` failed with the node still running, in about 1 of 20 stops that followed a `join`.

**Cause.** A stopping node ignores SIGTERM. It then restarted etcd to trust the new key, and the launcher inherited that disposition. The next SIGTERM arrived before the launcher had blocked it, and was discarded.

**Fix.** Every child starts with the default disposition.

**Cost.** None.

**Test.** `ChildProcessTest.ReceivesSigtermThatItsParentIgnores`.
