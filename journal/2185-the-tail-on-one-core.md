# The tail with 32 threads, and a node's CPU time on one core

**Problem.** On 430 one-core machines with 32 publishing threads and a spinning thread each, the longest publish took 6.5 s without a fault. An unbounded queue in the node, or the cap on its real-time priority, was suspected.

**Model.** Each node, its load, its spinning thread and a user-space tunnel that spends 0.1 ms on each packet were pinned to one core. The disks were on tmpfs. The programs were between b0a63469 and 5ba412d3.

## The queue is the kernel's lock on the busiest directory

With 3 such nodes, a publish took 0.2 s at the median and 2.6 to 2.8 s at most. The five slowest publishes of each run were in the directory that gets a quarter of the files, and each waited three times for 0.6 to 1.1 s:
in `open`, in `rename`, and in the next node's `open`. Their writes and closes took under 0.1 s.

A mount's creates and renames hold that directory's inode lock exclusively, and a lookup holds it shared, through five round trips per publish. Threads finish their other publishes quickly, and collect behind that lock.
So the longest publish is about the number of threads times the lock's time per publish. **Only fewer or faster round trips under the lock shorten it.**
On 130 real machines, f0cdd4ff still took up to 7.7 s, and 98% of its publishes over 2 s were in that directory.

| Per publish, on one of those cores, in ms | Running | Waiting for the CPU |
| --- | --- | --- |
| Tunnel | 5.5 | 7.5 |
| Spinning thread | 5.7 | 8.0 |
| The node's event loop | 2.0 | **0.01** |
| The 32 callers | 0.4 | 15.4 |

A publish ends every 13.7 ms, so the tunnel is runnable 95% of the time: it gets no more than the spinning thread, and the round trips are its queue. The node does not wait.

## Priorities gained nothing

28 such nodes ran on a machine with 32 vCPUs, three times, with the variants in random order. Its host took 3 to 6% of the vCPUs' time.

| Variant | 32 threads, busy: publishes in 5 s | Longest, s | 4 threads, busy: publishes in 3 s | 4 threads, idle |
| --- | --- | --- | --- | --- |
| Real-time priority for at most 25% of the CPU, the default | 4,105 to 4,335 | 6.9 to 7.2 | 984 to 2,149 | 4,266 to 5,405 |
| For at most 60% | 3,675 to 4,818 | 5.3 to 6.9 | 1,377 to 1,746 | 2,762 to 4,057 |
| Never | 3,777 to 4,965 | 6.3 to 7.2 | 1,274 to 2,330 | 1,513 to 5,234 |
| The default, with nice -10 for the node's autogroup | 3,748 to 4,834 | 5.4 to 6.6 | 1,781 to 2,276 | |

Equal settings varied by up to 3.5 times, so a small gain is not excluded. None comes near the target of 2 s, and the cap stays.

## The node's CPU time

A profile of a node of 803881f3 on one core, with four threads and neither tunnel nor spinning thread, is flat: 48% in the kernel, 35% in the program, 6% in libc, and 4% each in the allocator and the cipher. The loop sleeps 35 times per publish, and 17% of the samples are in the context switch.
`sendmsg` takes 7%, `recv` 3%, replies to FUSE 3% and `memmove` 3%. A node with one CPU never polls.

| Idea | Outcome |
| --- | --- |
| An epoll set of the loop's own, without Asio's `epoll_ctl` for each wait and its second `epoll_wait` for each wake-up | Not built. The two take about 2% of the node's time. |
| No bulk thread if the node has one CPU | Kept, because it removes two context switches for each cipher, checksum or socket call of 256 KiB. A publish of 4 MiB took 68 ms of CPU time (48 to 107) against 64 (62 to 125), so no gain was measured. |
