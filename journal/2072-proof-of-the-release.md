# The checks of the last fixes

Independent, model-run tests wrote the record's checker, and ran and sorted the reproductions. All ran on one overloaded machine.
Unless a row says otherwise, they used 7479d7fb. Two small fixes followed it, [2070](2070-another-threads-read-permitted-a-copy.md) and [2071](2071-a-checkpoint-missed-its-end.md).

| Check | Result |
| --- | --- |
| pjdfstest; fsx | 8,798 tests pass; twice 100,000 operations pass. |
| 20,000 fresh seeds of all ranges | Three fail. 7200490 is fixed by 2071. In 7101907, an append gives `EIO` at a fence and is stored. In 7200689, an inode is freed only after over 2 minutes. |
| 20,000 further seeds, after 2071 | Four fail. In 806146, the flush of an unlinked file on full disks never ends; 7200689 may be the same. In 630500024, a disk stalls between the grants of two stops and the second stop. The other two fit known issues: a lost index page beside a removed disk (230500324), and two histories after a rollback of etcd (430500173). |
| 48 acceptance checks | All pass in one whole run. One first missed its limit under load, and one fails now and then (below). |
| 325 reproductions | 305 pass. Ten show known issues, one fails now and then (below), six have obsolete set-ups, and three did not run. |
| A record of 3.0 million calls under 153 scenarios of faults, on 3 to 42 nodes | No confirmed data is lost. No answer is wrong, apart from the known issues that the checker exempts. Two of its eight runs began on f7fd43ed, and were repeated. |

## What the record flagged

| Flag | Verdict |
| --- | --- |
| About 140 renames of a directory gave `EIO`, so one tree was not read back. | A stop or crash had [marked](2504-a-stop-left-no-mark.md) an open new file in it. That is a cost of the fix, and a known issue. |
| Seven other `EIO`s | Each fits the rules for lost writes: a peer's `fsync`, a `rename`, or the `open` of an empty file. |
| During a rolling stop and start, the data writes of three of seven nodes stalled for up to 47 s. | **Open.** Reads, creates and `chmod` continued, and one node served a call every 2 s, which is the timeout of `df`. Both fit a survey of the free space that did not end. It ended when that node returned from a crash. Two runs of the same seed and one of only rolling restarts did not repeat it. |

## Failures that come and go

| Case | Rate | State |
| --- | --- | --- |
| A controller is killed just as another rejoins, and the cluster stalls. | 5 of 56; 1 of 53 at aeee1c8e; 0 of 58 with 0.3.0, at differing loads | Open. The join probably outdates the member's record of its orderly stop before that member has started. A variant that aimed at this did not fail. |
| A snapshot's deletion advances a quiet directory's times. | 1 of 14; 1 of 13 at aeee1c8e | Open. It may be the estimate that [2068](2068-snapshot-deletion-replaced-modification-times.md) has left. |

## Speed on one machine

The code after 2071 alternated with 0.3.0 on a machine that ran nothing else. The figures are its median rate relative to 0.3.0.
Both series were noisy, so they neither show nor exclude a cost of the last fixes.

| Case | Three runs each | Five further runs each |
| --- | --- | --- |
| Busy `end-to-end` | 0.81 | 0.99 |
| `single-task` | 0.90 | 1.01 |

## Obsolete reproductions

| Set-up that no longer works | Replacement |
| --- | --- |
| An upgrade from 0.2.1 beside an absent node | One from 0.3.0 passes. It is weaker, because level 3 has the fixes that it checks. |
| A mount without root | `test_restricted_hosts.py` asserts the refusal. |
| A rolled-back controller without `trust-disk`; a stop without `--force`; `node wait` with two of three domains | The copies in `tests/reproductions` pass, with the same verdicts. |
| A fence through one cut link | Copies without the fence, and with a full isolation, pass. |

One script needs restic, and two need an idle machine.
