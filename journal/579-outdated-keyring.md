# A node with an outdated keyring waited with a false remedy

**Found by.** An independent test of access control and the commands.

**Symptom.** A workstation that was off while every controller got a new key never joined, and `status` said to start
the controllers.

**Cause.** It trusts none of the new keys, and did not count that refusal as permanent.

**Fix.** No key that it has can vouch for the new ones, so it cannot safely join by itself. If every controller refuses
it so before its first join, it exits and names `wutong node rekey`.

**Cost.** One more value of a handshake's refusal, which older nodes read as an invalid handshake.

**Test.** `tests/reproductions/commands/access_node_cannot_rejoin_after_controller_rekeys.py`.
