# A slow test gateway hid a replay from `cancel`

**Found by** reading the commands for the mistake of [slow-gateway-fails-a-start](slow-gateway-fails-a-start.md).

**How it showed.** With the test gateway paused for some seconds, `cancel` exited 2 with "no replay is running". `pause` and `resume` ask in the same way.

**Cause.** A gateway that did not answer within a second counted as holding nothing. A wish that no gateway had confirmed counted as delivered.

**Fix.** Unless a gateway that answers has the run, these commands wait up to 60 s for the silent ones, and then fail and name them. They repeat a wish until a gateway that has the run confirms it.

**Cost.** With no replay and a stopped test gateway, they take 3 s longer to say so.

**Test.** `replay/slow-gateway-hides-a-replay`.
