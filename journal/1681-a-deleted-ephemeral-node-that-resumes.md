# A deleted ephemeral node that resumes

**Problem.** A node learns of its fence from a controller, which refuses a revoked key in the handshake. So a deleted node that resumed kept its incarnation, and its callers waited forever.

| Option | Verdict |
| --- | --- |
| Rejoin | It would need a token, or keys that are never revoked. Its last sequence number is gone too, so it could not tell which calls have survived. |
| Exit once the retention has passed without a lease | Wrong: an outage of the controllers looks the same, and then nothing is deleted. |
| **Exit once most controllers refuse its key, and none accepts it** | Calls fail with `ENOTCONN` about 2 s after it resumes. |

A refusal is not authenticated. Whoever can forge one on the path of an ephemeral node can also cut it off for two minutes, with the same result. A permanent node would survive that, so it
does not exit: its `status` names the refusal.
