# After a restore, open descriptors wrote into other files

**Found by.** Independent test of the operator's tools.

**Symptom.** Every server was restored from a backup while a workstation kept running. Its open descriptors then changed 40 of 400 new, closed files.

**Cause.** The restored cluster issued inode numbers again, and the workstation treated its return as an ordinary fence.

**Fix.** A process exits if its previous map had a writable group in an epoch that the admitting history lacks, or if the tick has decreased. That ends its kernel's inodes too.
Failing each open file would have left the directories and the cached names.

**Cost.** A node that had installed an epoch which a restore of etcd then loses also exits, although its files may be valid. systemd restarts it.

**Test.** `runbook_open_file_overwrites_others_after_restore.py`. The copy restarts a node that has exited, as the systemd unit does.
