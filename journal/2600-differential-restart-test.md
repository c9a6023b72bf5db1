# A differential test of restarts, crashes and fences

**Problem.** Five of the bugs of 0.3.0 were state that a restart or a crash forgot. Each needed the fault between two particular calls, and the tests had chosen other points.

**Design.** A scenario is a list of calls by processes on two nodes. The test runs it once for each point between two calls, and once more with the peer's next calls during the fault.
All runs advance to their points, and one real fault then serves them all. A fault for each of the 331 runs would take about an hour for the three kinds; this takes under two.

The expected results come from the same calls on local disk, so no scenario states any. After a crash or fence, the results must be those of a variant on local disk:
it releases the node's locks at the fault, and omits the calls that failed and some of the changes whose flush failed. A small model of the manual says which calls may fail, and which must.

| Option | Why not |
| --- | --- |
| Inject faults into the existing test functions | They have no steps to stop at, and their assertions do not hold after a crash. The scenarios repeat their calls instead. |
| Accept any `EIO` on the faulty node | It would miss a bystander's dropped write, and a former holder's accepted one. |
| `RemoteInterpreter` for each process | It starts an interpreter, and the test needs thousands of processes. They are forked. |

**What failed.** At first all runs advanced in lockstep. The release of any lock commits every file of its node, so one run's unlock hid another's dirty page, and 0.3.0 passed every restart with locks.
The runs now take turns, except for their last calls before the fault. The model at first also counted such a commit as a flush, but the manual lets a crash fail that descriptor.

**Check of the test.** Release 0.3.0 fails it in each of these ways:

| Scenario | Result on 0.3.0 |
| --- | --- |
| `locked_records_in_one_page`, restart | The locked store is dropped. |
| `file_that_becomes_program`, restart | `execve` gives no `ETXTBSY`. |
| `close_*`, restart | A closed frame has one copy. |
| `publish` and `rerun`, crash | A partial file is published. |

**Found** in the present tree: nothing.

**Not covered.** Two crashes or fences in one run, databases, a call that is in progress at the fault other than a wait for a lock, and a fault of the peer.
With `--full`, each scenario also gets a restart before or after each kind of fault, at every pair of points.
