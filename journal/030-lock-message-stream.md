# Lock messages travel on an exactly-once stream

**Problem.** A connection between live nodes can reset and lose a request, a grant, a revoke or a
release. Grants and releases also cross in flight. A grant that is ready must not wait for a blocked
one in its batch, and an uncontended acquire must cost one round trip.

| Option | Frames per uncontended acquire | Objection |
| --- | --- | --- |
| One call per request, retried | 2 | No batching; each message type needs its own duplicate and reordering rules |
| One call per batch | 2 | The response waits for the slowest grant |
| One-way calls in each direction | 4 | Twice the frames and wake-ups |
| A numbered stream whose messages ride on requests and on responses | 2 (measured) | A lost response is noticed only by the caller |

Only the last was built; the other counts follow from their definitions.

**Choice.** The stream. A caller whose call fails raises its *generation* and calls again; the callee
then resends everything unacknowledged, and puts no messages on responses of older generations. No
retransmission timer runs while calls succeed.

With ordering given, rights move as tokens: a grant names only rights that the master does not record
for the client, and a release only rights that the client has received. Crossing messages concern
disjoint rights, so the lock logic has no sequence numbers of its own. The price: a grant that crosses
a voluntary release can leave the client short of its minimum, and it then asks again.
