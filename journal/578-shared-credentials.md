# Nodes that shared a credentials file lost a key in the upgrade

**Found by.** An independent test of the operator's runbooks.

**Symptom.** The upgrade reached health `ok`, and the next restart locked nodes out.

**Cause.** Both nodes generated a key, and wrote it to the same file.

**Fix.** A symbolic link names the node that gets the file. Any other keeps its key in its data directory.

**Cost.** Such a node needs `node rekey` if it loses that directory.

**Test.** `tests/reproductions/packaging/operator_upgrade_loses_keys_of_shared_credentials_file.py`.
