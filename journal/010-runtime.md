# 010: The runtime and RPC

**Problem.** The same protocol code must run on real sockets and disks with few wake-ups, and in a
deterministic simulation. Waking an idle vCPU costs about 30 µs, more than the rest of a round trip.

## Choices

- **Own task type.** Asio's `awaitable` would put Asio's headers in every file and tie protocol code
  to one executor. `Task` is cancelled by destroying its frame. Asio is only the reactor, in two `.cc` files.
- **clang 19 is the only supported compiler.** The first design also named g++ 12. One compiler
  means one set of coroutine bugs to avoid, and one build to test. g++ was not tried on this code.
- **The Boost.PFR codec replaces FlatBuffers**, so that one declaration is both the type and the
  format, with no generator or conversion code. The cost: fields have no tags, so any change needs a
  new wire version. The two were not compared for speed.
- **The network interface carries frames, not bytes.** The simulation then moves one buffer per
  message and still runs the production handshake and RPC code. Byte-level framing is tested on sockets.
- **The server sends the first nonce.** That costs half a round trip per connection, and the server
  never computes a proof for an unauthenticated peer.
- **Local calls pass through the run queue.** Inline, a handler could cancel its own caller. They
  take 0.7 µs and share large buffers with the handler.

## Polling

Four runs of `runtime_benchmark rpc`, on a 32-vCPU guest with other load (three for the last row):

| Idle loop | Round trip, 128 B | Calls/s, 64 in flight | MiB/s, 1 MiB |
| --- | --- | --- | --- |
| Sleeps at once | 81 to 102 µs | 330,000 to 460,000 | 2,500 to 3,300 |
| **Polls up to 200 µs, with `sched_yield`** | 15 to 18 µs | 950,000 to 1,200,000 | 4,300 to 5,300 |
| Polls without `sched_yield` | 20 µs | 870,000 to 910,000 | 3,000 to 5,200 |

A bare epoll program with polling takes 9 to 15 µs. The yield was expected to cost latency and did
not; the cause of its gain was not investigated. The limit must exceed the *sleeping* round trip, or
two sleeping peers never see a short wait and never start to poll. 200 µs also covers a durable
write. Other limits were not measured, nor was the effect of the idle-CPU check on a saturated machine.

## Simulation speed

One thread runs 720,000 calls/s (3.6 million events/s) with 5 machines. With 1,000 machines and
16,000 connections it runs 100,000 calls/s; the profile is flat, which suggests cache misses.
Handshakes dominate short runs: reusing the HMAC context raised a 20-connection run from 2,400 to
3,200 seeds/s (one run each).

## Bugs that the review and tests found

- A cancelled semaphore request left smaller requests behind it waiting for an unrelated release.
- `Sleep(Duration::max())` overflowed its deadline.
