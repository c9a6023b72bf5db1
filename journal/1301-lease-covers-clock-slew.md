# The lease covers the slew of NTP

**Problem.** Linux slews `CLOCK_BOOTTIME` by up to 10%, and chronyd by default by 8.33%. The margin between lease and fence was 5%.
With a slow node and fast controllers, 8 of 8 cut-off nodes opened old contents up to 289 ms after a peer's `close`.

| Option | Result |
| --- | --- |
| `CLOCK_MONOTONIC_RAW` | `timer_create` refuses it, and it omits suspended time. |
| Fence after 3.67 s | Every failover takes 0.5 s longer, and a node under a controller of the previous release stays unprotected. |
| The holder uses 6/7 of its lease | Covers the ratio of 11/9 with 7 ms to spare, but a pause of a virtual machine is detected only from 50 ms on. |
| The holder uses 5/6, 2.5 s | Chosen: 94 ms remain. The fence stays at 3.15 s, and a takeover from a paused controller still lapses no lease. |

A standby also converts the previous controller's clock to its own, to bound the last renewal. That margin was 5% too, and is now 11/9.
