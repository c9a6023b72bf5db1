# A node refuses to mount on a restricted host

**Problem.** Seventeen known cases of lost data or wrong answers needed a node without root, without a capability, without a loop device, or outside its callers' PID namespace.
Each had a fallback that narrowed the case and logged a warning. The packaged service met none of them.

| Option | Result |
| --- | --- |
| Keep the fallbacks | No request says what they have to guess. Each earlier fix left a narrower wrong answer. |
| Refuse every node in a PID namespace | A container whose jobs run beside the node is correct, and so are the machines of our tests. |
| Refuse the host, and each caller with pid 0 | Chosen. |

**The checks** are in `fuse_linux/host_requirements.cc`. They run before each mount, after the dead mount exists, and took 8.7 ms under `strace` on a loaded machine.

| Check | First idea | What it does, and why |
| --- | --- | --- |
| Tracing | Fork a child of another user, and read its `/proc` files | `wutong mount` would fork a node with gigabytes of caches on its event loop, and a child that shares memory makes the node undumpable when it changes its user. With `CAP_SYS_PTRACE` the user is irrelevant, so the check reads the capabilities, and then the files of an exited child that shared its memory. Yama's scope 3 refuses those too. |
| `open_by_handle_at` | Open the root of a probe mount | That needs a server for the probe. The kernel checks the capability before the handle, so `ESTALE` from procfs suffices. |
| Loop device | Compare the kernel's version | A private mount gives the real INIT flags, and also tests `/dev/fuse` and the mount calls. |

**Containers.** `docker run --privileged` copies the device files at the start, so `/dev/loop1024` never appears there. Requiring it in `/dev` would have refused such containers. The node now opens it in a
private mount of devtmpfs. If the device fails later, writes become synchronous, as they do without the sentinel; before, `sync` returned early. Docker itself was not run: the test builds such a `/dev` with `unshare`.

**Callers with pid 0** get `EACCES` for opens, changes and file locks. READ, write-back, FLUSH, FSYNC, unlocks and RELEASE pass, because the kernel sends some from its own threads, and a refusal would lose data or keep a lock.
Lookups and `stat` get no timeouts. An error of a lookup would detach the mounts below its entry.

**A wrong guess.** The fallback through a reader's descriptor seemed to serve only nodes without `CAP_DAC_READ_SEARCH`. It also served a mount that was detached or covered, and still had users.
For those the node now creates a private mount of the same connection, which Linux allows since 5.15. Keeping such a mount would prevent `umount(8)` from ending the connection.

**Cost.** `wutong local up` needs `sudo`. It gives the root directory of an unused file system to the user of `sudo`.

**Tests.** `tests/test_restricted_hosts.py` and `tests/test_containers.py`.
