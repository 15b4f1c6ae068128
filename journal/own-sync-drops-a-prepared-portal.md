# The gateway's Sync dropped the portal of a statement from PREPARE

**Found by** a model-run review of `proxy/Rerun`, for [another fix](rerun-ahead-of-replies.md). A client bound a query and a statement from `PREPARE`. On PostgreSQL 18,
the second portal was gone behind a `DO` that only might commit, and for a simple `FETCH`.

**Cause.** The tap does not record such a portal, and so kept no note of it. A rerun did not bind it again, and a `FETCH` from it got a Sync ahead.

**Fix.** The transaction keeps those portals' Binds too.

**Test.** `proxy/own-sync-drops-a-prepared-portal`.

**Replaced.** Now [no probe begins a pipeline](no-probe-begins-a-pipeline.md).
