# Ephemeral nodes

**Problem.** A terminated cloud node kept its id and key. With 1,400 new names a night, the 4,096 ids last for two nights. Such nodes also counted as a mass failure, recovered logs, and stalled surveys.

| Question | Choice | Reason |
| --- | --- | --- |
| The clock of the retention | The controller's time, in memory | I first meant to use `fence_tick`. Each fence advances the tick, so under churn 120 ticks can be 24 s. A new term restarts the timers, which only keeps a node longer. |
| Its length | 2 minutes, configurable | It covers a reboot. At 200 replacements a minute, it adds 400 records. |
| Keys that are never used | Revoked after an hour | A machine can be terminated between `join` and its start. |
| Removals | Every 5 s | Each change of the keyring is saved by every node. |
| Routine surveys | Wait 100 ms, then use the last answer. The call continues, so a distant node's answer counts in the next survey. | Skipping these nodes would hide their credit. An outdated credit can only overcommit the headroom, and a commit then waits for space. |
| Surveys that decide on `ENOSPC` | Wait for the answer or the fence, without a restart | The node may be freeing a deleted file. |

Simulated, 60 storage and 40 ephemeral nodes, 200 publishes/s, one seed: with 200 replacements a minute, p99 was 2.1 ms, against 2.8 and 2.2 ms before and after.
Each replacement took 3.4 epochs, and the CPU time of all nodes rose from 0.3 to 1.9 s per second. The simulation does not charge that to the latencies.
With 150 and 350 nodes at 500 publishes/s, p99 was 2.6 ms against 3.3 ms, at three times the CPU time.

**Not built.** Admitting a node together with its log group would save one of those epochs.
