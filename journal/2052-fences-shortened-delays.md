# Frequent fences shortened the backfill delay and the maintenance

**Found by** independent, model-run testing on real processes.

**How it showed.** While ephemeral nodes left at 200 a minute, a backfill with a delay of 60 s was complete after 19 s. At that rate a maintenance of 96 hours ends after about 30, and a restart's reservation after 10 s.

**Cause.** The map stores these times as ticks, which were read as seconds. Each fence must advance the tick too, so that it exceeds the fenced node's versions.

| Option | Verdict |
| --- | --- |
| A count of seconds in the map | Exact, but each stored time changes its unit, and a controller of 0.3.0 would read them as ticks. |
| Let a fence wait for the next regular tick | Up to 1 s more for every crash. |
| The controller remembers when its ticks were | Chosen. `TickHistory` turns a duration into the number of ticks that it has just contained. A maintenance is extended by the surplus ticks, in batches of 600 and before it ends. |

**Tests.** `FrequentFencesTest`, for all three.

**Cost.** One epoch with the records of the nodes in maintenance for every 600 surplus ticks. A maintenance that begins during another can last up to 10 minutes longer.

**What remains.** A new controller assumes one tick a second for the time before its term, so frequent fences then shorten a running delay as before, and a maintenance by up to 10 minutes.
Probation, the memory of a demotion, and a merge's wait for members of earlier write sets still count ticks.
