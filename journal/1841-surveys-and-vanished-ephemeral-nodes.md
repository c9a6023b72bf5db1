# A routine survey still waits 100 ms for a vanished ephemeral node

**Problem.** A space survey sums what every node has promised. A routine one waits 100 ms for each ephemeral node, and then uses its last answer. The aim was that such a node delays no survey.

Two alternatives were built, and run in simulation:

- *Delay:* 10 storage and 60 ephemeral nodes. One node calls `statfs` every 0.5 s for 9 s, while ephemeral nodes lose power.
- *Accuracy:* 8 ephemeral nodes fill 4 disks of 128 MiB at once, after `df` showed 193 MiB free. Three seeds.

| Option | Delayed surveys: a loss every 3 s | Every 0.3 s | Accepted, MiB |
| --- | --- | --- | --- |
| **Wait for up to 100 ms** (kept) | 15 of 15 | 15 of 15 | 189, 192, 195 |
| Do not wait for a node that missed the previous survey | 3 of 18 | 15 of 15 | The same |
| Never wait; use the last answers, and ask again in the background | 0 of 18 | 0 of 18 | 195, 198, 199 |

The second gains nothing at the rate that matters, 200 losses a minute, because every survey meets a new one.

The third failed no `close` here, but every seed accepted more than was free, so it spends the headroom that accepted data and repairs rely on. It ends the rule that one of two nodes that ask at once sees the other's credit.
Larger or faster loads were not run.

**Not built.** Each request could carry its sender's own promise, which restores that rule. It needs a new field, a first round that waits after each change of the surveying node, and a second round whenever outdated answers leave too little.

**Why the wait stays.** A write waits for a survey only when its node has no credit left; otherwise the survey runs in the background. With 2,000 nodes, surveys also start at most every 500 ms, so the 100 ms are a fifth of a wait that remains.
