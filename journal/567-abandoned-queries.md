# Abandoned queries locked root out of its node

**Found by.** An independent test of access control and the commands.

**Symptom.** After 64 runs of `wutong interrupted` during an outage, every command of that user failed.

**Cause.** A connection counted against the user's limit until its handler ended, and a call of the file system cannot
be cancelled.

**Fix.** A connection counts until its client closes it. Waiting handlers have a limit for each user and command, with
an error that names the cause.

**Cost.** None.

**Test.** `tests/reproductions/commands/access_abandoned_queries_lock_out_root.py`.
