# A failed pause made long transactions unrecorded

**Found by** CI, under load. `SetbacksIT.aCaptureStartsAlthoughLongTransactionsAreAlwaysOpen` failed now and then, as `--wait` ran out.

**Cause.** A hold ran out before the snapshot came. The start then abandoned the early recording, so the transactions that it had let stay open were unrecorded for the next try.
It had to: `RECORD` both checked the hold and ended the early phase, and one gateway could have done that when another refused.

**Fix.** With an early recording, those are two steps. The start asks each gateway whether its hold stands. If one says no, or is silent, it only releases the holds and tries again.
Once all have said yes, `RECORD` cannot lapse: a gateway that gets it late has recorded all that it let through. The sessions that it let through are asked for advisory locks.

| Not taken | Why |
|---|---|
| Take a gateway back to the early phase | Its records since then have the ordinary sessions' IDs. |
| Accept any lapse, with no first step | Short writers would straddle the snapshot, and be in doubt. |
| Keep the recording across a start that gave way to a schema change | The hints that gateways record by are from the old schema. That try has the whole of `--wait` again. |

**Cost.** One more round trip to the gateways in the pause, only after an early recording.

**Test.** `capture/slow-snapshot-loses-long-transactions`, with a slow snapshot and with a silent gateway.
