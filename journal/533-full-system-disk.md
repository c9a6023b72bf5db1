# A full system disk took a controller's mount and replicas offline

**Found by** an independent test of the control plane.

**Symptom.** At the next epoch the node was fenced, and then admitted and fenced again every 3.5 s.

**Cause.** A controller saves each epoch before it uses it, and each save created a new file.

**Fix.** That save overwrites two files in turn, each with reserved space of 1 MiB plus four times the map. A torn write leaves the other copy.
Continuing after a failed save was rejected, because a takeover on that node would restore an old map.

**Cost.** Two new files, which earlier releases ignore; after a downgrade they have only the background save.
A read-only system disk, or a full one with a copy-on-write file system, still takes the node offline.

**Tests.** `tests/reproductions/controllers/control_full_system_disk_takes_controller_down.py`.
