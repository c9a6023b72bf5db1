# A restart that keeps the mount

**Problem.** A restart took 0.7 s, and failed every render of its machine. An [earlier attempt](399-unreleased-feature-work.md) gave wrong answers, so the rule was that a restart is a fence with nothing dirty.

## How the connection passes

| Option | Verdict |
| --- | --- |
| A new process gets the descriptor from the watchdog | Not built. systemd, containers and the pid file would all have to follow a new process id. |
| `execve` | Chosen. The old watchdog keeps running across it, so a successor that fails is an ordinary crash. |
| `FUSE_NOTIFY_RESEND` | Linux 6.1 lacks it, and it repeats renames. Deferred requests are saved as bytes instead, and none has started. |

`execve` waits for every thread, and a thread's exit waits for the FLUSH of its files. So the node closes its own files on the mount, and hands over only while every worker is idle.

## What is saved, and what is drained

| State | Choice | Why |
| --- | --- | --- |
| Cached names | Drained before calls stop | The successor would otherwise block all path walks for 1 s. |
| Split writes | Drained, with the existing probe of the inode's lock | Saving them as "lock lost" makes the call short whenever a peer writes meanwhile. |
| Mapped pages | Dropped | Saving only their checksums was simpler. But the sentinel is closed during the restart, so `syncfs` would succeed without waiting for a store. |
| Waits for file locks | Withdrawn, and saved as requests | They never drain. |
| A thread's last two lookups | Saved | A `rename` whose source was looked up before the restart needs them for its target. |

Dropping a whole file cannot complete beside a busy mapper: it always has a deferred READ, whose pages are locked. The drop therefore omits the ranges of deferred requests. This was found by reading.

**A wrong guess.** The first version restored each open inode as having cached pages and unknown readers, which seemed the safe default. The first append then ran a grace period over all threads of the machine.
Under a load average of 100 that took over 1 s, a peer got the lock, and the append was short in 2 of 2 runs. The page state is now saved exactly.

## Locks

| Option | Verdict |
| --- | --- |
| A flag that stops all frees and all grants | A rolling upgrade of 600 nodes would keep it set for minutes. |
| Ask a peer to hold the locks | It fails when that peer restarts too. |
| A list of inodes and ranges in the map | Chosen. It falls back to the flag beyond 1,024 files or 256 locked ones. |

A node can free a file under a DELETE right whose grant carries no epoch, so the restarting node first calls every node, which makes each install the reservation. A master of file locks sees the reservation no later than the fence.
The successor does not request its locks, but reports them. They count only if the controller then confirms that the reservation has never expired. That answer is kept in the map, so a repeated request gets the same one.

## Measurements

On a shared machine with a load average near 100, with the cluster and its clients on four cores:

| Case | Result |
| --- | --- |
| Drain beside publishes, locked counters, split appends and a busy mapper | 18 to 44 ms in 8 restarts, and 294 ms after a failed attempt in one |
| From the drain's end until the node has joined again | 0.29 to 0.74 s in four restarts of controllers |
| Longest call on a restarting controller, beside two busy mappers, two busy writers and a renamer | 0.69 to 0.87 s over six restarts, with no refusal |
| The same workloads as in the first row, with all three controllers restarting at once | No error. The longest step took 2.3 s on the two nodes whose reports were read. |
| The campaign, 4 nodes, 10 restarts, 92,172 operations | No violation and no failed call. The longest operation of each round took 0.85 to 2.06 s; several consist of many calls. |

## The crash is not covered

It needs the handles, aliases and unanswered requests in shared memory at all times, and a watchdog that waits instead of failing requests. Every test that kills a node expects `ENOTCONN` at once, so those would change too.
The code that restores views and nested mounts therefore stays.

**A close that left its lock held.** A campaign of 5 nodes with restarts, kills and pauses (seed 4073639346) stalled in `flock` on two nodes.
The successor dispatches the deferred requests before it has joined, and `HasFileLocks` asked only the session, which did not exist yet. So a `RELEASE` skipped the unlock, and the lock was then restored without a handle, and survived later restarts.
The three queries of locks now also read the saved locks. The first version of `test_close_during_restart_releases_lock` passed on the old code: the `FLUSH` of a writable descriptor waits for the session, so its `RELEASE` came late enough. With read-only descriptors the old code hangs.
With the fix, one campaign with the same seed had 152,982 operations and no violation.
