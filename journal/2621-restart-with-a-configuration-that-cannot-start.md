# A restart passed its check, and then ended the mount

**Found by** independent, model-run testing, with `is_controller = true` before a rekey, and with a `disk_path` in a missing directory. The renders of that machine failed.

**Cause.** The next program's check only parsed the configuration and read the credentials. A start can also fail on the keyring, the listening address and each disk at a new path.

**Fix.** The check now runs the start's own code for each of them.

| Setting | Check |
| --- | --- |
| `is_controller`, `is_ephemeral`, `credentials_file` | The controller's `AdmitNodeKey`, on the node's copy of the keyring. The cluster's id must not change. |
| `address` | It resolves and binds. If it is the running node's, only its host is bound. |
| `disk_path`, `additional_disk_paths`, `has_disk` | A `DiskManager` opens each new path, and so creates and formats it. No disk may be an alias or a copy of another. |
| Any path of the node | It must not lead into the node's own mount. |

A disk that the node already has open under another name is locked, so it is skipped: renaming a disk's file and restarting worked before, and still does.

**Rejected.** The running node's preparation for `wutong disk add` needs a lease, and drops surplus groups, which a check must not do.
Falling back to the old configuration after a failed start would hide the mistake until the next boot.

**Wrong guess.** The first version recognized the node's own port by `EADDRINUSE`, which the error of `BindStreamSocket` does not carry.

**Cost.** A new disk is created even if the restart is then refused for another reason. Its prewrite now precedes the pause of the calls, but must fit the check's 20 s, or the command has to be repeated.

**What remains.** The file, a port or a disk can change between the check and the start. Release 0.3.0 does not report its address, so a new port that is in use is not noticed in the upgrade from it.

**Tests.** `test_restart_checks.py`.
