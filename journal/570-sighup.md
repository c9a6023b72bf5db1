# SIGHUP stopped the node for good

**Found by.** An independent test of the package under systemd.

**Symptom.** The node died, and systemd did not restart it.

**Cause.** The signal had its default action, which systemd counts as a clean exit.

**Fix.** The node ignores it.

**Cost.** `node run` outlasts its terminal.

**Test.** `tests/reproductions/packaging/package_sighup_is_never_restarted.py`.
