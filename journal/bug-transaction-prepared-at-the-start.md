# A transaction that was prepared at the start made a gap

**Found by** an independent model-run test of two-phase commit, with all clients behind the gateway.

**Cause.** A start took a transaction for ended at its `PREPARE`, and its snapshot fell between the phases. The commit then counted as one past the gateways.

**Fix.** A start that sees a prepared transaction, ahead of its pause or in it, has the gateways record early. It then waits for all that began before that, through both phases.
One that is over a minute old is not waited for, and the others only for a quarter of `--wait`, since their manager may be gone.

**Not taken.** To let second phases through the pause. Whatever a client pipelines behind one would pass too, unrecorded.

**Cost.** One more query in the pause. Under such a load a start may pause twice.

**Tests.** `events/transaction-prepared-at-the-start-is-a-gap`, `events/start-amid-two-phase-commits`.
