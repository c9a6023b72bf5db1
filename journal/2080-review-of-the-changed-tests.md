# Review of the tests that changed with entries 2073 to 2079 and 2700 to 2760

An independent, model-run review read each change to an existing test or test helper. It ran nothing.

| Test | Verdict | Now |
| --- | --- | --- |
| `test_peer_cannot_rename_before_report_of_failed_write` | Narrower: the old expected failure also showed a report that takes over 5 s. | The old form is restored under another name. The new one also passes if the confirmation never arrives, which would cost 5 s. |
| `stop_concurrently` | Slightly looser: it misses a process that lingers after unlocking its pid file. The old assertion was wrong, because `node stop` waits only for that lock. | Unchanged |
| `test_held_write_fails_without_confirmation`, which is new | The node's start could overtake the write. | It waits for the write. |
| All others, among them `test_fencing.py` and `measure_write` | As strict, or stricter | |

It also found that after a crash, a gateway can write a WAL database's main file until a call has used its index. The manual and the known issues now say so.
