# An ephemeral join into a new cluster was told to upgrade

**Found by** one failure of `test_ephemeral_node_is_deleted_with_its_key` on an overloaded machine.

**Cause.** The first controller answers as soon as it is active. Its own node joined 0.4 s later, and only that raises the feature level from 0. `wutong join --ephemeral` read the status in between.

**Fix.** `wutong join` repeats its query for up to 5 s while the map has no node and level 0.

**Test.** That test reaches the interval only by chance, so it was not seen to fail a second time.

**Cost.** A join beside a first controller that never joins fails up to 5 s later.
