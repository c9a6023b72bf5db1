# The gateways are tested with Linux's own clients

**Problem.** libnfs and `smbclient` missed the bugs of entries [2400](2400-smb-close-confirmed-a-lost-file.md) and [2401](2401-nfs-3-write-bypassed-a-lost-lock.md), which depend on what the kernel's clients send and ignore.

**Choice.** `tests/test_linux_clients.py` boots Debian 12's kernel in QEMU as an NFS 3, NFS 4.2 or SMB 3 client. A test takes about 25 s, so they run only with `WUTONG_FULL_SIZE=1`, and `tests/test_gateways.py` has a quick test of each cause.

**What failed.** One thread saved 35 to 50 files a second in an emulated client, so 40,000 for each protocol would exceed a job's timeout. Three clients with four threads each now share them, in 268 s on four cores. Ganesha gets 34,000, which exceeds a node's limit of writable descriptors.
Samba refused a guest's file in the guest's own new directory. It refuses a guest's overwrite of its own file on a local disk too, so the test makes the directories.
