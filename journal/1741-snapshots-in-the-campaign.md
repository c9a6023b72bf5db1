# The campaign checks snapshots against its own record

**Problem.** Only the simulation checked that a snapshot is a cut. It has no kernel, no snapshot mount and no command line.

| Option | Verdict |
| --- | --- |
| Each file must have a version from between the start and the end of the command | It accepts an effect without its cause, and half of a rename. |
| Writers of their own, in a causal chain across the nodes | On paper: it needs its own model of failed calls, and covers only its own kinds of change. |
| Each read of a snapshot is a read of the campaign's register, and one instant must explain all | Chosen. It covers creates, renames, unlinks, attributes, directories and appends. |

## Planted bugs

Each of two safety rules was removed from a build. The runs used four cores of a busy machine.

| Workload | Snapshots | Without `snapshot_holds_records` | Without `snapshot_waits_for_home_writes` |
| --- | --- | --- | --- |
| The campaign's clients under faults | 4; 5 | Not detected | Not detected |
| The same with probes | 11; 22 | Not detected | Not detected |
| Probes alone, on 4 nodes for 12 s | Not counted | 7 violations | 40 violations |
| `test_snapshot_cuts.py`: probes and one crash, on 3 nodes | About 33 | Failed in 2 of 4 runs | Failed in its one run |

**Wrong guess.** The existing clients were expected to reveal both bugs. In the violations that the probes found, the two calls were 0.04 to 2 ms apart.
Saturated cores probably make a call longer than that, so that the calls overlap and either order is valid. A *probe* is a process per node that sets an
extended attribute in a loop while a snapshot is being created.

So the short test without other load is the sensitive check of the instant. The campaign adds the other kinds of change, and the faults. It has not been seen to detect a bug in the product.
