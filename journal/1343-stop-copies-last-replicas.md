# `node stop` copies last replicas, or refuses

**Problem.** The second of two orderly stops waited 30 s for a copy that starts only after `backfill_delay_seconds`, then exited with 0 and left groups unavailable. With 32 partners per disk, 5% of the pairs among 600 nodes share a group.

| Question | Options | Choice |
| --- | --- | --- |
| What is copied? | A drain moves every replica, and needs an undrain. A repair of only the groups with one replica is about 1/32 of that after one other stop. | The repair. The absent disk gets its groups back when it returns. |
| When? | After `SIGTERM`, the mount is gone and a refusal is impossible. | Before it, while the node serves. An interrupted command leaves it running. |
| Who decides? | From its own map, two partners would both find themselves redundant. | The controller, which already orders concurrent stops. The node then signals itself, so that no running node counts as leaving. |
| When is a copy impossible? | Listing the causes would miss some: no domain, no room, a damaged source, a controller of the previous release. | When for 15 s no group has completed and no resync has copied a byte. |
| What is a shutdown of the cluster? | "Every storage node is stopping" holds for the last one while clients run. | Every live node is stopping, or no controller answers. |

`SIGTERM` starts no copy: at a shutdown of the site it would move data between machines that are all about to stop. So `systemctl stop` and a power-off can still take a last replica offline; run `wutong node stop` first.

The command polls twice a second, and asks for the cluster's status only after 15 s without a completed group, because that reply grows with the node count.

**Tests.** `tests/test_orderly_stop.py`. About 190 calls in the fault tests stop a node through three helpers, many to take a last replica offline. The helpers pass `--force`, which is the former behaviour.

**A mistake.** At first the command sent its own `SIGTERM` after the node's. `tools_stop_and_umount_drop_mapped_stores` then lost its stores in 3 of 24 runs, and in 0 of 40 without it. By reading, the second signal can arrive between
the end of `WaitForSignal`, which restores the default action, and the `SIG_IGN` that follows. The command now sends none. That window remains for two signals from elsewhere.
