# A restore of the controllers ended the ephemeral nodes

**Found by** independent, model-run testing of restores, in 3 of 3 runs.

**Symptom.** About 2 s after restored controllers started, each ephemeral node that had joined since the backup exited as "deleted". The map with its key was restored 30 s later.

**Cause.** The node took an unknown key for a revoked one, although the controllers had the backup's keyring.

**Fix.** An ephemeral node states its keyring's version in the handshake. A server with an earlier version gives another refusal, after which the node waits. Waiting for the retention time
instead would have delayed the exit of a deleted node, and still failed after a slow restore.

**Cost.** A few bytes in each handshake of an ephemeral node. If the whole cluster returns to a backup, such a node waits, as a permanent one does, until the keyring has passed its version.

**Test.** `LinkTest.OnlyALaterKeyringReportsAnEphemeralKeyAsRevoked`.
