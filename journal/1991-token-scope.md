# A cloud machine's token could make a controller, or revoke one

**Found by** independent, model-run testing, in 3 of 3 runs of each case.

**Symptoms.** With the token that the runbook gave to every cloud machine, `join --set is_controller=true` made a machine that issued new tokens after the first had expired.
`join --ephemeral` under the name of a rebooting controller revoked that controller's key. `node rekey` gave an ephemeral node a key that never expired.

**Cause.** A token had no scope, and the keyring did not keep the two kinds of key apart.

**Fix.**

| Rule | Where |
| --- | --- |
| `wutong token --ephemeral` may call only a method that registers ephemeral keys. The runbook uses it. | `node_authenticator.cc`, `key_service.cc` |
| With any token, an ephemeral key takes neither a permanent node's name nor a controller's address. | `CheckIdentityIsFree` |
| An ephemeral key admits no permanent node. An edit of the configuration file used to convert it. | `AdmitNodeKey` |
| `join` and `rekey` build their registration with one function. | `MakeKeyRegistration` |
| An ephemeral key that was never used blocks no name or address. | `CheckIdentityIsFree` |
| The deletion of an ephemeral node keeps a permanent key that has taken its name. | `EphemeralExpiry` |

The scope is an added field of the claim, and part of the derived secret. So a holder cannot remove it, and an earlier controller, which skips the field, fails the handshake.
A separate method was chosen because a session authorizes by method, and a handler does not see the claim.

**Left open.** A token without the flag still names no node, so it can replace one that is down. A running ephemeral node has every node's access.

**Cost.** The new token works only from feature level 4 on, because an earlier active controller lacks the rules above; each controller queries the status once to learn the level.
The cloud machines need the new program. Making an ephemeral node permanent needs `node rekey`.

**Tests.** `test_ephemeral_token_adds_only_ephemeral_nodes`, `LinkTest.EphemeralTokenCannotBeWidened`, `KeyringTest.EphemeralKey*` and `EphemeralExpiryTest.KeepsAPermanentKey*`.
