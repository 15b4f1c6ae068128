# A stretch from a write past the gateways began at the first such write

**Found by** CI, as a rare failure of `SlicesIT.aStretchStartsOnProductionsRows`: `--from 1500` began at request 194.

**Wrong guess.** New pins in `CutSurvey` were suspected first.

**Cause.** `NodeLookup` walks back along a session to the request that opened a transaction. Applied writes are auxiliary steps of one session, and none opens one, so it
ended at that session's first step. The failed run's capture was not kept, so it is inferred that request 1500 was such a step.

**Fix.** A step whose session has opened no transaction stands for itself.

**Test.** `SlicesIT.aStretchStartsAtAWritePastTheGateways`, which got 1 for 30 before.
