# SET TRANSACTION lost its warning behind a Bind

**Found by** a model-run check of [the fix of queries behind probes](query-behind-probes.md). On PostgreSQL 18, a simple `SET TRANSACTION` behind an unused Bind did not warn
that it was outside a block.

**Cause.** It ran in the probes' implicit block. That was on purpose: behind a Sync it would miss the Bind's snapshot, and could change the isolation level, which fails directly.

**Fix.** The Sync goes first, and then a Parse, which takes a snapshot and opens no block.

**Cost.** Two more round trips on that path.

**Test.** `proxy/query-behind-a-bind-is-recorded`.
