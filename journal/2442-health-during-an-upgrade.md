# Health was `ok` while an earlier release disabled fixes

**Found by** a review of the known issues.

**Cause.** [Entry 1300](1300-feature-level-ignores-absent-nodes.md) rejected `degraded`, because `wutong node wait` would never return between two nodes of an upgrade. That command has since moved to `data_health`, so the reason no longer holds.

**Fix.** `health` is at best `degraded` while a node holds the feature level back. `data_health` is unchanged.

**Cost.** A script that waits for `health` between two nodes of an upgrade must use `wutong node wait`. The alert for a degraded cluster fires if an upgrade takes over 15 minutes.

**What remains.** This corrects the report only. The earlier release's bugs last until its last node is upgraded.

**Tests.** `HealthWarningsTest.NodeThatHoldsFeatureLevelBackDegradesHealth`, `test_cluster_is_upgraded_node_by_node_under_load`.
