# Evictions under congestion

**Problem.** A node is evicted when a peer's probes have failed for 1.5 s and the report has stood for 1 s. When hundreds of
machines open connections together, publishes wait for them for up to 13 s on the test network, between healthy nodes whose heartbeats
arrive. Each eviction then makes every node contact 16 new lock masters, which adds to the congestion.

**Choice.** If the reports contain three pairs with no node in common, no one or two faulty nodes explain them, and each
report must stand 10 s longer. This mirrors the rule for many silent nodes. A real partition of three or more nodes from their
peers, with the controller still reachable, stalls 10 s longer.

**Evidence.** The rule was added before the first large run, so there is no measurement without it. With it, a run in
which 600 machines all contacted each other at once issued one new incarnation, and no call failed.
