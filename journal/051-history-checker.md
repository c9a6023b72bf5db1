# Checking histories of a whole cluster

**Problem.** A check of the final state misses stale reads. A linearizability search over the whole
file system does not finish when 20 clients are blocked at once, which every fault causes. And the
file system is not linearizable by design: an unflushed write may vanish, or move to after a fence.

**Choice.** Split the history into registers: one per name, per slot of a file and per mode. Clients
call by inode number, so no path is resolved inside an operation. The search keeps the set of possible
states, and applies a matching read at once. A change that a crash interrupted ends *at the crash*,
not at infinity: peers wait for the recovery, so the stricter bound holds, and no call stays pending.
The price is that atomicity across registers is not checked here. `fsck` and the crash point tests do that.

**Cost.** A seed takes 40 to 60 ms, so 100,000 take 7 to 10 minutes on 10 threads. Clients work in
bursts that start just before each fault and are idle otherwise, so that few calls are spent on quiet
periods.

**What mattered.** The first fault mix found three bugs in 20,000 seeds. Wide latency ranges, drains,
slow and failing disks, longer bursts, up to 16 faults and an old disk together with a power loss found
four more in the next 18,000.

**Detection power** of the first mix, in 600 seeds with one rule removed:

| Result | Rules |
| --- | --- |
| Found within 110 seeds | `lock_message_versions`, `directory_release`, `log_opens_before_recovery`, `rebuild_waits_for_reports`, `horizon_holds_still`, `locks_held_until_recovery`, `checkpoint_before_trim`, `fencing` |
| Found within 600 | `snapshot_floor`, `durable_prefix`, `write_home_before_report`, `log_is_named_before_append`, `discard_unclaimed_ranges`, `durable_data_reservation`, `fence_waits_for_lease`, `merge_floor`, `merge_covers_past_write_sets`, `store_flushes_before_checkpoint`, `store_validates_last_batch` |
| Not found | `busy_replies`, `commit_records_last`, `drain_at_fence`, `lookup_rereads`, `mastership_epoch`, `merge_checks_write_counters`, `merge_waits`, `nodes_persist_map`, `pinned_floor`, `recovery_rewrites_first`, `refuse_below_floor`, `rewrite_at_close`, `stored_locks`, `two_epoch_removal`, `write_set_epoch` |

So a clean campaign does not replace the directed test of each rule.
