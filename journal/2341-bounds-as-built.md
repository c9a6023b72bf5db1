# The bounds under overload, as built

[Entry 2015](2015-bounds-under-overload.md) has the problem and the design, and `docs/overload.md` the limits. This entry has the differences. All figures are from the simulation or from unit tests.

## Block requests

| Design | Built | Why |
| --- | --- | --- |
| One share of the memory budget for the node | 64 MiB for each disk, for file data and for all other writes | By reading, a hung disk would have filled a common share, and stalled the node's other disks. An eighth of the default test budget is less than one message. |
| Each sender has at most 64 requests or 4 MiB for each peer | No limit until a refusal; then a window for that disk, which ends with its last write | A healthy publish pays one lookup in an empty map. A fixed 4 MiB would cap a stream whose writes take 10 ms at 400 MB/s. |
| A refused write is repeated whole | Only the refused replica gets it again | The other replica would write it at each attempt. |
| | A sender with no request in progress is accepted up to twice the limit | Otherwise a sender with a deep queue takes each place that becomes free, while the others wait for 0.5 s. |

With only the backoff, 1,000 writes at once to a disk with room for 16 were refused over 1,000 more times after their first attempts. With the window it is under 100, and the disk is busy for over 90% of the time.

**Not bounded.** The admission is in the block server, so it does not see requests that wait for an epoch. The receiver's fence ends those. At 2,000 refused senders, writes of 64 KiB still cost the receiver about 350 MB/s, by calculation, because `kBusy` carries no delay.

## Lock messages

Refusing an exchange was rejected on paper: after an error, the stream sends every unacknowledged message again, so a large release would cost its size at each refusal.
Instead the master delays the exchange, and the client starts no call while 4 MiB are in progress. That needs no feature level. A client of release 0.3.0 has no such limit, so its delayed calls are held as its backlog was.
A blocked master received all 62 MiB of a client before, and now receives under 8.

`postponed_requests` has no limit, because the report that ends the wait follows those requests in the same stream.

## Connection output

Frames under 128 KiB still bypass the window. The limit of 512 MiB is far above the design's, because a closed connection makes every caller send again, which a low limit could repeat forever on a slow link.
The queue of large frames used to send the requests of callers that had timed out, before their repetitions. It now skips them.

## Threads

A fixed 64 threads for `kBuffers` was rejected on paper: 64 reads of an unavailable file would stall all others. So both kinds grow while they are stalled. With threads lacking, the newest job goes first: if 256 jobs each wait for a nested one behind 4,000 others,
first-in, first-out would need a new thread for each of those. The threads that share a descriptor table start together, once, and a failure of that start still ends the node.

## Retries

`Backoff` has the jitter, and `cluster::RetryBackoff` adds the wake-up at a new epoch. Each converted call keeps its old interval as its first delay, so none is repeated more than twice as early as before.
The delay can now reach 0.5 s where it was 50 to 200 ms. That costs time only if the failure ends without a new epoch, as after a connection reset.

Fixed delays remain in the operator's commands, in the probes, whose intervals the failure detector relies on, in the collection of lock reports, and after local errors.

**Tests.** `RequestAdmissionTest`, `ClientSessionsTest`, `WorkerPoolTest`, `BackoffTest`, `RpcTest.QueuedRequestsOfCancelledCallsAreNotSent` and `TcpConnectionTest.FailsWhenOutputExceedsItsLimit`.
