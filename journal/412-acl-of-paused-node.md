# A paused node returned an old ACL

**Found by** an independent test of names.

**Cause.** The kernel caches an ACL without a timeout, and the watchdog knew only of grants with one.

**Fix.** A reply with an ACL takes a slot in the watchdog's table. It costs no request.

**Test.** `tests/reproductions/names/names_paused_node_returns_old_acl.py`.
