# One text under two names was one statement in a replay

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** A driver keeps a statement for each search path and text, and each tenant's schema has its own enum. The replay got 0A000 on every change of tenant, as a regression.
So did two names for one text between which a column was added and dropped again.

**Cause.** A capture has no statement names, and a replay keeps one prepared statement for each text.

**Fix.** The gateway knows under which name a text last ran. If that was another, the request is marked as newly prepared, and the replay prepares it again.
Recording the names would keep both plans, but needs a field in every request.

The first fix also prepared a statement again after any failed run of it, and so read its constants under a later `DateStyle`. An independent model-run test of the fix found that.

**Cost.** Such a request's replayed latency included a Parse, and its statement never reached a generic plan. That was most of the cost of a pipelined insert, so the
gateway now [numbers a text's statements](costly-steps.md#one-text-under-many-names), and a replay keeps one for each.

**Tests.** `replay/tenants-share-a-replayed-statement`, `replay/failure-prepares-a-statement-again`.
