# The keyring of an abandoned history evicted new nodes

**Found by.** Independent test of the operator's tools.

**Symptom.** After a restore, each new storage node was evicted after 4 s.

**Cause.** A workstation's keyring had a higher version than the restored one, so it never learned the new key.

**Fix.** A node notes its keyring's version before it asks to join. If the map of its first lease has a lower one, the local keyring is of another history, and is replaced.
Comparing at other times would be wrong, because a keyring can arrive before its map.

**Cost.** None.

**Test.** `runbook_workstation_keyring_evicts_node_after_restore.py`.
