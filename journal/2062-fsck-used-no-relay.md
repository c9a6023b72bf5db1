# `fsck` and `accept-loss` failed beside one broken link

**Found by** independent, model-run testing. With the link cut between the command's machine and a storage node, health was `ok` and the mount worked, but `fsck` failed after 90 s, and `accept-loss` after 180 s.

**Cause.** Both call the nodes from the command's own process, whose endpoint had no [relays](2241-tunnels-around-broken-links.md).

**Fix.** It takes them from each map that it fetches. That costs nothing on working links.

**Test.** `test_check_is_relayed_around_broken_link`. The original case took 90 s to fail.
