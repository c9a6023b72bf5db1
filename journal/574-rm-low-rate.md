# `wutong rm` exceeded a low rate

**Found by.** An independent test of access control and the commands.

**Symptom.** `--rate 10` removed 200 files in 0.04 s.

**Cause.** The limit paced whole batches of 256 names.

**Fix.** A batch has at most a tenth of the rate.

**Cost.** None at the default rate.

**Test.** `tests/reproductions/commands/access_rm_exceeds_low_rate.py`.
