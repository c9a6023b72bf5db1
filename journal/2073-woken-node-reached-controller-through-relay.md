# The test of a woken node raced with a relay

**Found by** a CI run, in `test_node_that_wakes_after_its_fence_*[diskless]`: not every kind of stale write had been rejected after 60 s.

**Cause.** The test cuts the woken node off from the active controller, so that it keeps retrying its data, log and metadata writes. Since [relays](../docs/relays.md) exist, that cut no longer isolates it.
It found a relay after 0.2 to 1.8 s, learned of its fence, and rightly dropped its retries. The retry of the log write often comes only after 1.1 s. The product was right, and the test had lost its premise.

**Fix.** The controller also accepts no new connection meanwhile, which a tunnel needs. The workload, the limits and the assertions are unchanged. `test_stale_write_passes_fence_without_rule` shares the set-up, and had the same race.

| Ten concurrent runs on a loaded machine | Runs | The node reached the controller | A kind was never rejected |
| --- | --- | --- | --- |
| Before | 10 | 10 | 4 |
| After | 20 | 0 | 0 |

**What failed.** Whole runs had passed ever since relays were added, so a passing run said little. No test that cuts a link was reread for its premise at that time.

## A second race, found by repeated runs

`control_power_loss_with_learner_never_recovers` wrote as soon as the mount table had the mount point. A starting node first covers that with a mount that gives `ENOTCONN`, so the write failed if the start took over 4 s.
It failed once under overload, and 2 of 2 times without the script's pauses between the starts. `measure_write` now also waits for that process's log line, within the same 20 s; 6 of 6 such runs pass. It no longer discards the error message.
