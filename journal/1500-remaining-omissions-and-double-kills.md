# Two omissions of `wutong interrupted`, and a node that is killed with its watchdog

## Omitted files

| Case | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| A worker is killed, and its parent writes before or after that. | A handle knew only its last writer, and each write withdrew a failure. | It keeps its 256 latest writers, and a death by signal is never withdrawn. | The same for a nonzero status: every script's log would be listed after one failed command. |
| A fence drops the create of a lock's holder. | The record named an absent inode, which counts as deleted. | The record has the parent, name and owner in an added field. The file is listed while that name is absent. | A record by path alone would name the complete frame of a rerun, which an operator then deletes. |

An earlier release ignores the added field, and omits the file as before.

## Both processes are killed

| Case | Fix | What remains |
| --- | --- | --- |
| `syncfs` could succeed. | The aborter also holds the node's own descriptor of the device, so the two deaths end no request. It sends the prepared failure of the held write-back, and then aborts. In every other exit, the node or the watchdog tells it to close that descriptor. | All three are killed. `fuse_dev_release` then ends the requests in the order of a hash table. |
| A detached nested mount of the host got no placeholder. | The watchdog polls `mountinfo`, and keeps the host's nested mounts in a second file. That needs no survivor. | A mount that was made in the last second. |

The false success of `syncfs` was not reproduced on Linux 7.3: 0 of 9 double kills, with the node at idle priority on the caller's core. All nine gave `ECONNABORTED`, so the kernel had chosen the order.
The test asserts `ENOTCONN`, which only the aborter's reply gives.

The aborter's launcher used to wait for `systemd-run`, and would have kept the descriptor open. It now probes with `true`, and then replaces itself.

## Namespaces that `/proc` does not show

The known issue blamed PID namespaces. That was outdated: a caller outside the node's PID namespace gets `EACCES`. The case that remained is a namespace that only a thread, a late descriptor or
another namespace's bind mount keeps. From Linux 6.12 on, `NS_MNT_GET_NEXT` lists those. A first version passed it a null pointer, which the source of one version permits; Linux 7.3 gave `EFAULT`.
Earlier kernels have no such call, and a scan of every thread and descriptor would still miss a descriptor in a socket's queue.

**The list of namespaces was reverted.** With it, `paths_sandbox_started_during_restart_is_writable.py` failed once in CI: the sandboxes stayed dead.
The log shows that the stop had left no record of nested mounts, as happens if its scan exceeds 2 s. Four copies of the script at once, on two cores:

| Program | Failures |
| --- | --- |
| Before this session | 0 of 4 |
| With `NS_MNT_GET_NEXT` | 4 of 4 |
| The same, without the scan of each process's descriptors | 3 of 4 |
| Without `NS_MNT_GET_NEXT`, and with a tracking interval of 1 s | 0 of 4 |

The scans had more descriptors than the live sandboxes explain. An unverified guess is that concurrent scans keep each other's ended namespaces alive. Not tried: the list only at the start, which has no deadline.

**The watchdog's interval** between two reads of `mountinfo` went from 20 ms to 1 s. With 100 nodes on one machine, those reads took 14% of the CPU. The saving was not measured.
