# A user's lock on the pid file prevented a restart

**Found by.** An independent test of access control and the commands.

**Symptom.** `node start` named the user's process as the running node.

**Cause.** Any user could take a read lock on the file that the node locks.

**Fix.** Each process locks a new private file, and then renames it into place. Only a write lock counts as an owner.

**Cost.** One more file in the runtime directory.

**Test.** `tests/reproductions/commands/access_user_lock_prevents_restart.py`.
