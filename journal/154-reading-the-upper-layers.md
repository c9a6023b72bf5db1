# A last reading of the layers from the log upward

A model read every line of `lock`, `wal`, `cache`, `file_lock`, `fs`, `fsck`, `monitor`, `cli`, `bench`, `sim`,
`fuzz` and their test layers. The reading found no fault in a protocol; the faults were in what the commands report.

| Fault | Rejected | Chosen |
| --- | --- | --- |
| The fuzzer's list lacked three request types. With them, a lock message carried version 2^64 - 1, the clock wrapped to 0, and the node aborted at its next log write. | Saturating the clock: the nodes would then issue versions that their peers do not observe. Validating only lock messages: blocks and reports carry versions too. | `VersionClock::Observe` ignores the top 1/256 of the versions. |
| `wutong interrupted` printed `<inode N>/name` if the writer had not cached every ancestor. | Resolving the path at the first write adds round trips to a publish. Resolving it during recovery reads through lock masters that may wait for that recovery. | The listing resolves it, for at most 5 s. |
| `interrupted` and `fsck --json` replaced invalid UTF-8, so two names could look equal. | A second field with the raw bytes | The escapes that `info` uses |
| `wutong umount /farm/shot` removed the mount `/farm`. | | It fails, as `umount` does. |

## Refactoring under the fault tests

The random client left `random_workload.cc`, and the release tasks left `lock_client.cc`. To show that neither move
changed what the simulation exercises, the output of `wutong_simulate --count 300 --verbose --verbose`, without its
wall-clock column, was compared before and after. It has every request, reply and fault, and was identical.
