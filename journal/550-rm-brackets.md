# `wutong rm` deleted a path that it was not given

**Found by.** An independent test of access control and the commands.

**Symptom.** `wutong rm -r '[final]'` deleted `final`, and `[a,b]` deleted `a` and `b`.

**Cause.** CLI11 reads a bracketed value of an option that allows extra arguments as a list.

**Fix.** The option allows no extra arguments, and instead expects the largest count without enforcing it. No other
option that takes paths is a list.

**Cost.** None.

**Test.** `tests/reproductions/commands/access_rm_deletes_unnamed_directory.py`.
