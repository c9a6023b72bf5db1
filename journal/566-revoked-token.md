# A removed controller registered a new key

**Found by.** An independent test of access control and the commands.

**Symptom.** It presented its own token to a controller that had been paused during the removal, and the whole cluster
accepted the new key.

**Cause.** The issuer was checked only against the keyring of the controller that received the token.

**Fix.** That controller forwards the keys whose tokens it accepts. The active controller refuses the registration
unless each is a controller's key in the committed keyring.

**Cost.** One added field of `KeyRegistration`; the check needs both controllers to be upgraded. A join that races with
a controller's removal must be repeated.

**Test.** `tests/reproductions/commands/access_revoked_token_registers_key.py`.
