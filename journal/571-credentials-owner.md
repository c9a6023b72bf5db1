# Another user's credentials file was accepted

**Found by.** An independent test of access control and the commands.

**Symptom.** A node ran as root with a key that an ordinary user owned.

**Cause.** Only the mode was checked.

**Fix.** The node also requires that root or its own user owns the file.

**Cost.** Such a node starts only after a `chown`.

**Test.** `tests/reproductions/commands/access_credentials_of_another_owner_accepted.py`.
