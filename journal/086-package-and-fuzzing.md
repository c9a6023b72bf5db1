# 086: The package, and fuzzing behind checksums

| Question | Rejected | Chosen |
| --- | --- | --- |
| Debian's `etcd.service` starts on install | Masking it would break a site that uses it | Wutong uses other ports; the installer and the manual say how to disable it |
| Upgrade | Restarting in `postinst` would restart a whole farm at once | Print the command |
| Stop | systemd's default signals etcd too, which the node needs in order to leave | `KillMode=mixed` |
| Memory locking | `MCL_FUTURE` keeps the allocator from returning memory, since `madvise` refuses locked pages | `MCL_CURRENT` with `MCL_ONFAULT` for the code, and `MemorySwapMax=0` for the rest |
| Too many handshakes | Refusing new connections lets idle ones lock peers out; displacing at once breaks a burst of honest peers | Displace the oldest after 0.5 s |
| Keeping the manual true | Tests that resemble it | Tests that run its shell blocks |

## Fuzzing

Raw bytes never pass a CRC, so the targets decode a stored structure, mutate its fields by reflection
and encode it again. The first run found that a log with a valid checksum but a malformed block made
its recoverer abort. The controller then names the next recoverer, so one bad record would have
stopped every node. Recovery now fails with an error, which `accept-loss --log` resolves. Journal
records, index rows and the superblock were used without range checks, and are now validated.
