# Releasing a fenced node's locks one epoch earlier

**Problem.** On 400 one-core machines, operations ended up to 3.5 s after a fence, and no log said why. On 400 processes, that time
was 0.3 to 0.45 s, and mostly three epochs in sequence: the fence, the log's last sequence number, and the end of the recovery. Reading and replaying the
log took 50 to 170 ms. The new lock masters had every live node's report 0.1 to 0.2 s before the last epoch.

| Option | Why not |
| --- | --- |
| Store the last sequence number in the log | The takeover discards the log, and a later recoverer still has to report the number. |
| Delay the broadcast of the second epoch | Requests carry their sender's epoch, so the replay would wait for it. |
| **Replay first, and let the second epoch release the locks** | Chosen. |

The replay does not need the number to be fixed. After the rewrite, every later recoverer finds at least the same records, and replaying more
of them is safe while the locks are held. Only the release and the discard of unclaimed ranges need a fixed end.

**Result.** Over 16 faults, the steps that left the critical path take 85 ms (45 to 155), and 330 ms remain. The replay now overlaps the broadcast of
the fence, and takes 104 ms instead of about 35, so the whole time is not measurably shorter on one machine: four faults before the change took
310 to 460 ms. The gain should be larger where one core sends each epoch, but that is not measured.

**Not done.** A log move takes two epochs after the fence, and is now as slow as the recovery. A spare group that is named in advance would save one.
It affects one or two nodes per failure.
