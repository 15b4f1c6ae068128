# A refused `down` drained a gateway

**Found by** an independent model-run test of the operator's tools. `down` exited 3 on a store of the first release, and a gateway turned clients away from then on.

**Cause.** Such a gateway cannot say whether it records, so `down` [drains it](down-on-the-first-releases.md). It did that while it was still asking the others, and also with no recorder to take the seal.

**Fix.** It first asks every gateway and the recorders, and drains only if nothing is in the way.

**Cost.** Without two recorders, such a cluster needs `down --allow-gap` even if it has no capture.

**Left.** Those releases cannot undo a drain. If a node fails during it, `down` still refuses, and says that the gateway was told to drain.

**Test.** `operations/refused-down-drains-a-gateway`.
