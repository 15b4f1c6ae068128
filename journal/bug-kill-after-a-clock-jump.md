# A killed gateway's gap began too late

**Found by** an independent model-run test of gaps' bounds, after a jump of production's clock.

**Cause.** The gap began at the stream's horizon, which is by the server's clock, and was read by the gateway's.

**Fix.** Each raw record tells how far the server's clock was ahead, and the gap begins that much earlier. In the record it cannot be lost apart from the horizon, as a blob of its own could.

**Cost.** A few bytes a record, before compression, where the server's clock is ahead.

**Test.** `capture/kill-after-a-clock-jump-dates-its-gap-late`.
