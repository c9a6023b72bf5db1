# A path that drops only large packets

## Problem

With a wrong MTU, a connection that carries data fails after 4 s and reconnects, without end. Probes
and small calls pass, so no peer is ever reported as silent.

## Options

The first three were rejected by calculation, and not built.

| Option | Outcome |
| --- | --- |
| Pad every probe | Each node that waits for a lock probes its master twice a second. 600 nodes and 10 KiB make 98 Mbit/s each way, above the slowest supported link. |
| Send a large probe on the control channel | Once dropped, it blocks the heartbeats behind it. |
| Send a large probe after any failed call | Every failover and read timeout would open a connection from every node. |
| Send it after an established connection has failed, on its own connection, and only after a small probe was answered | Chosen. It costs nothing without a fault, and a dead peer gets no large probe. |

An eviction needs 10 KiB to make no round trip for over 5 s, where a cut link needs 2.5 s of
silence. With nftables dropping packets of 1,400 bytes and more in one direction, one end was fenced
about 11 s after the fault. The probes before a rejoin are large too, or the node would return at once.

## A cascade of evictions

One report cannot show which end is faulty, and the tie went against the reported node. A faulty node
that calls one peer at a time therefore had each peer evicted in turn, over cut links too. The tie
now goes first against a node whose link has already had another node evicted. One healthy node is
still fenced, and it returns when the faulty one is.

## Not changed: many writers and one deep queue

The send window is the sender's, so N writers can put N frames into the queue before one receiver.
Bounding that needs grants from the receiver, which is a round trip before large writes, or a
priority queue for heartbeats in the switch, which the nodes cannot set up. Longer leases would
lengthen every stall. None is both simple and free, so the limit stays in the manual.
