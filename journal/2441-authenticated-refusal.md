# The callers of a removed node waited forever

**Found by** the author of [entry 1681](1681-a-deleted-ephemeral-node-that-resumes.md), which left it open.

**Symptom.** A permanent node is paused, removed, and resumes. The controllers refuse its key, so it never learns of its fence. It did not exit, because anyone on the path could forge a refusal.

**Fix.** A controller can compute the pairwise secret for a key that its keyring lacks. It adds its keyring version to the refusal, and an HMAC of that version and of the client's first message, which has a random number.
The node exits if such a proof comes from a controller with a later keyring than its own, and most controllers then refuse it in three polls while none accepts it.

| Option | Verdict |
| --- | --- |
| Poll the controllers whenever the lease is absent, as an ephemeral node does | Every node would poll during an outage of the controllers. The heartbeat's own handshakes already carry the proof. |
| Accept a proof with any keyring version | Controllers that are restored to a state from before a node's join would end that node. |

**A mistake.** The first version sent the keyring version in clear, and only from controllers, so any caller learned both. That showed when the new fields moved the offset at which a test reads the server's key.
Every node now adds the fields. The version is masked, and both the mask and the HMAC depend on the cluster's id, which a stranger lacks.

**Cost.** One X25519 operation for each handshake with an unknown key. A controller of 0.3.0 sends no proof, so the node then waits as before.

**Tests.** `test_paused_node_resumes_after_its_deletion`, which now expects the exit of both kinds of node, and `LinkTest.*Revocation`.
