# 262: A key per node

**Problem.** All nodes shared one key, which every join token contained for ever. A removed machine kept full access, and any node
could derive etcd's certificate authority.

| Option | Why not |
| --- | --- |
| A certificate authority on the controllers, and a revocation list | A removed controller keeps the authority's key, and can issue itself a new certificate. |
| Node keys derived from a secret of the controllers | The same, and two nodes need a controller to talk. |
| Public keys in the cluster map | Chosen. Nothing secret is shared, so removing a record revokes everything. |

**The cost is a circle:** the map authenticates the links over which it arrives. Each node therefore stores the keyring, and polls every
controller for a later one while it has no lease. A controller at a new address is in nobody's keyring, so a server states its key, and
a client accepts any controller's on its next attempt, provided that the server confirms the dialed address as its own.

**Tokens are not stored.** `wutong token` must work before the first node has run. The issuer shares an X25519 secret with each controller,
and the token holds one HMAC of its expiry time under each. A token made right after `init` names only the first controller, which
therefore forwards the registration to the active one.

**A registered node is not yet in the list of nodes.** A record there would have counted as a node that is down, and as a
controller towards the majority. `NODE_NEVER_STARTED` shows such keys.

**etcd.** Version 3.4 reads its trusted authorities once.

| Option | Why not |
| --- | --- |
| Its revocation list | It names serial numbers, which the holder of an authority chooses. |
| Unix sockets, tunnelled through the nodes' links | Raft's heartbeats would wait for the event loop. |
| Each controller cross-signs the others | Needs a second distribution protocol. |
| One authority per controller, and a restart when the set changes | Chosen. The set changes a few times in a cluster's life. |

**Upgrade.** Asking for a token on 600 machines would have been the only way to exclude a holder of the old key entirely. Instead that key
reaches one method, which fills in the key of a node that has none. Someone who has it can still claim a node before the node itself does;
the node is then refused, which shows.

**A refusal is not authenticated.** In 0.1 it ended a joining node, so a local user who bound a stopped controller's port could stop others. It
now counts as an outage. Only a process that has never joined exits, and only if every other controller refuses it three times.
