# `down` refused idle nodes of the first releases

**Found by** an independent model-run test of the operator's tools.

**Cause.** Gateways of f1a6460 and bcbfb27 have no call that says whether they record, and taking that for "no" could cost a capture. So `down` exited 3 on them.

**Fix.** In front of PostgreSQL their metric `gateway_recording` tells. In front of the store nothing does, so `down` drains a gateway that has no clients, which seals whatever it recorded.

**Cost.** If another of the store's gateways then makes `down` refuse, the first stays drained. That was [fixed later](refused-down-drained-a-gateway.md).

**Tests.** `operations/down-refuses-the-first-releases-idle-nodes` and `operations/down-stops-an-early-releases-recording`.
