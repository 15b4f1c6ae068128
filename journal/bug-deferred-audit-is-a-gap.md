# A deferred audit trigger made a gap, or a new one stored `COMMIT`

**Found by** an independent model-run test of the gateway, and by reading [the first fix](bug-deferred-audit-stores-commit.md).

**Cause.** A simple write's deferred triggers see its text only if that Query commits. The gateway knew such triggers only from the start, and could then not record the write, since no probe fits between a Query and its commit.

**Fix.** One does fit: the server runs a cursor `WITH HOLD` as it commits, behind the deferred triggers. So the gateway declares its last probe ahead of the Query, in the transaction that the Query ends, and fetches it afterwards.
That gives the ID, the LSN, and a time at which the transaction held all its locks. A client's schema change that may bring such a trigger ends all probing, before the server sees it. Its two pieces, a deferrable trigger and code that reads
the query, may come in any order and through different gateways. Strings now count as code, for dynamic SQL.

| Not taken | Why |
|---|---|
| An ordinary probe behind the commit | Two such writes to one row could each see the other's commit, and have no order. |
| Send every simple write that way | The cursor has the snapshot of its `DECLARE`, and a probe of draws that failed there would fail the commit. All plain inserts would be less exact. |

At first a `CREATE TABLE AS` over `pg_stat_activity` counted as such code, and made a gap, which an independent model-run test found. Now only statements that keep an expression count (`proxy/look-at-activity-makes-a-gap`).

**Cost.** Such a write takes its serial values from `RETURNING` or the rows, and is in doubt if a commit overtakes it. A migration that adds an audit by `current_query()`, in a database with a deferrable trigger, makes a gap.

**Left.** It is still a gap from PostgreSQL 18 on, where a Query behind any Execute commits nothing, behind a pooler, and in a query of several statements.
A trigger that a bypassing session makes is not seen. A check for it would lock `pg_trigger` in each write's transaction.

**Tests.** `proxy/deferred-audit-is-recorded`, `-without-rows`, `proxy/deferred-audit-made-in-a-capture`, `proxy/deferred-audit-made-in-steps`, and the marked `proxy/deferred-audit-made-past-the-gateways`.
