# Cluster-wide figures for the web page and Prometheus

**Problem.** The page needs sums over 600 nodes every 2 s. An idle node must use almost no CPU, and
the controller must stay off the path of file operations.

**Options.** Only the last was built; the others were rejected by arithmetic.

| Option | Cost at 600 nodes |
| --- | --- |
| The browser, or its node, asks every node | 300 calls/s for each viewer or viewed node, and 600 connections from each |
| Heartbeats carry the figures | 1,200 heartbeats/s grow by 12 histograms and 10 paths, watched or not, on the loop that renews leases |
| One collector polls on demand and caches the sum | 300 calls/s on one node while anybody watches, else none |

The collector is the first live node that is not a controller. Each node derives it from the map, so
there is no election. With 48 local nodes it used 0.09% of a core unwatched, 0.26% with one viewer
(including its connection handshakes) and 0.16% with 100; a node was polled 6 and 5 times in those
10 s. It has not been run with 600. The price is that there is no history before a page opens.

Polls bypass `Membership::Call`, which reports a peer that times out: a viewer must not be able to
get a node fenced. Only controllers export `cluster_*` metrics, since otherwise a 15 s scrape of
all nodes would make the active controller build its status 40 times a second.

**Directory names.** Loopback is open to every user of a render node, and a path can name an
unannounced production. A configuration switch would show names to all of them or to nobody, so
the page shows them only with a random key that the admin socket gives to root.
