# Lost packets counted as a slow statement

**Found by** an independent model-run test of resuming. After 8 s of lost packets, a run ended since an insert was far past its client's `statement_timeout`.

**Cause.** The watchdog took an answer on a new connection for proof that the statement was slow. The old connection was waiting for TCP's next retransmission.

**Fix.** It asks how long the server has been on that statement, and counts no more than that.

**A wrong first form** did so always. A statement that really overran, and ended just before the look, would then have passed. So an answered one is excused only if the server stood still while it was under way.

**Cost.** None.

**Tests.** `slices/short-partition-ends-a-replay`.
