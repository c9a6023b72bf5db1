# Limits of tokens and of revocation

**Found by.** Review of the manual's limits. Nothing was changed, because in each case two executions look the same to the cluster.

| Limit | Cannot be told from |
| --- | --- |
| A token replaces the key of a node that is down. | A re-imaged machine, whose only secret is the token. A token can also add a controller, so a refusal would protect nothing. |
| A node that was off during a removal trusts the removed key until it reaches a controller. | A start without a removal. A removed node that was no controller can give it no lease. For removed controllers, see 764. |
| A holder of the shared key of 0.1 can register a key for a node that has not yet done so. | That node itself, which has no other secret. The node is then refused, which shows, and `wutong node rekey` revokes the other key. |
