# `down` refuses idle nodes of the first releases

**Found by** an independent model-run test of the operator's tools. It is open.

Gateways of f1a6460 and bcbfb27 have no call that says whether they record, and taking that for "no" could cost a capture. So today's `down` exits 3 on them, and their own build's works.

**Test.** `operations/down-refuses-the-first-releases-idle-nodes`, which is expected to fail.
