# Running etcd: credentials, restarts and failover

## Credentials

etcd needs a certificate authority, and a certificate for each controller's address.

| Option | Price |
| --- | --- |
| The first machine issues certificates | A join protocol, and a private key that must survive that machine |
| One certificate for all, without host verification | The token carries 2 KiB of PEM, and verification is off |
| **Derive the authority's Ed25519 key from the cluster key** | Every node can issue certificates, but every node can already write every block |

Each controller regenerates the authority and its own certificate at every start, so there is
nothing to distribute, renew or back up. The token is the key and the controllers' addresses.

## A member that restarts

A member cannot tell whether its data is old. So it asks the others: if they have a quorum, it
removes itself, deletes its data, and returns as a learner. If not, it starts with its data, since
all may be restarting. With no data it waits, unless a one-time marker from `init` lets it found a
cluster. The price: from removal to promotion, about a second, the other two members are both needed,
as they were while it was down.

What went wrong on the way:

- etcd's strict reconfiguration check refuses a new member until all have been connected for 5 s.
  It is off; the supervisor removes a member only when the others have just shown a quorum.
- A member that was removed and added again within a second failed with "member not found". Member
  ids are probably derived from the URL and the time in seconds; the retry succeeds.
- etcd 3.4 admits one learner, so two new controllers join in turn. Each registers as a candidate, and
  waits until a second exists, because two voters are less available than one.
- After `--force-new-cluster`, a value that the survivor had already served was missing in 4 of 8 runs on a
  loaded machine. That mode drops entries beyond the commit index in the member's own log, and a
  follower flushes that index only with later entries. So a takeover relies on the nodes' maps.

## Failover

Heartbeats every 50 ms, an election after 250 to 500 ms, pre-vote on. A client tries its own member
first, and moves on after 300 ms for a read. A write is repeated elsewhere only if it was never
sent; otherwise the repeat could report a conflict with itself. Fixed timeouts failed a 4 MB
transaction test under load, which would have kept a large map from ever loading. A write's timeout now
grows with its size, and a read is repeated with 10 s if a small read shows that the member works.

In eight runs that killed the active controller together with the etcd leader, at a load average of
about 40 on 32 cores, the next controller was active after 0.98 to 1.09 s. The controller's own
takeover timeout of 1 s dominates; the election is hidden inside it.

## Two bugs that only the tests of real processes found

- Nodes called only the controllers in their configuration. The second and third machine knew only
  the first, and lost their leases when it stopped. They now add the controllers of the map.
- In a two-node cluster, the lone controller lost its data 200 ms after the cluster formed. The
  survivor's stored map lagged by a second and named no log, so nothing was replayed and closed files
  were missing. A rejoining node now also offers the map that it has in memory. If the survivor
  crashes within that same second, the gap remains; three controllers do not have it.
