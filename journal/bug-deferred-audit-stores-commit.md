# A deferred audit trigger stored the gateway's COMMIT

**Found by** an independent model-run test of the gateway. Production's audit rows had `COMMIT` in place of the client's statement.

**Cause.** A simple write outside a block runs in one of the gateway's own, so its deferred triggers run in that `COMMIT`.

**Fix.** The start lists the tables and routines that may reach a deferrable trigger which reads its session's query. A query that writes to one and commits goes as it came, with a gap.

| Not taken | Why |
|---|---|
| Restate it as extended messages | They commit at the Sync, where `current_query()` is null. |
| Make the constraints immediate | Triggers then fire earlier, and may fail. |
| Record it with no block | A Query commits as it ends, so no probe can read its draws or its last snapshot. |

**Cost.** Such a workload now has a gap, unless its clients open their own blocks or use extended messages.

[A later fix](bug-deferred-audit-is-a-gap.md) records most such writes, and covers newer triggers.

**Test.** `proxy/deferred-audit-stores-commit`.
