# A departed tap's Sync dropped a portal

**Found by** a model-run review of [the fix of queries behind probes](query-behind-probes.md), which brought it. On PostgreSQL 18, probing ended between a client's Bind and its
simple `BEGIN` or `FETCH`. The portal was then gone, with 34000.

**Cause.** With no tap, the Sync that ends the probes' implicit block went ahead of any Query.

**Fix.** `proxy/LeftBlock` sends it behind a query that may use or keep a portal, and holds the tag until the commit has succeeded. It cannot go behind every query:
`VACUUM` would fail in the block, and a `COPY` would swallow it. Leaving it out for a `BEGIN` would lose a commit if the text were misread.

A first try sent the Sync alone, and the test showed confirmed writes being lost. Right behind a Query, the server's Sync ends the block with no commit. An empty Parse now goes between.

**Left open.** The Sync still goes ahead of a query of over 8 KiB, of one with a `COPY`, and of a write or call whose code fetches from the portal.

**Test.** `proxy/departed-tap-drops-a-portal`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
