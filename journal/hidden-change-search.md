# A search for hidden changes on PostgreSQL

A hidden change is one that a live application would notice and a replay calls `consistent`, or calls undecidable for a reason that cannot explain it.
This search was made once, after the stricter comparison was built, by a model that had written none of the code.

## Method

There were 151 small cases: 145 captured and replayed on 15, and 6 captured on 15 and replayed on 18. Each was a few statements through psql,
psycopg or libpq: simple and extended protocol, prepared statements, pipelines, cursors, savepoints, sessions from before the start, and two sessions at once.
Each was replayed on an unchanged database, and most then after one change. Where that gave `consistent`, the same client ran live on a changed restore, to see whether it noticed.

The cases were chosen after reading the replay's code, so the share that failed says nothing about real changes. None crashed or hung.
Changed results, rights, column names and types, default settings and messages from `RAISE` were nearly always caught. The findings lie where a replay runs something else than the client sent.

## Found and fixed

| Finding | Was | Now | Script |
|---|---|---|---|
| A role from `options=-c role=…` or `ALTER ROLE SET role` was dropped by the replay's `SET SESSION AUTHORIZATION`. A denied one of the client's own succeeded. | false `regressions` | `consistent` | `role-at-login` |
| The database has a `now()` of its own, ahead of `pg_catalog` | false `regressions` | undecidable | `own-now` |
| Such a `now()` is added | `consistent` | `inconclusive` | `replaced-values-changed` |
| The same SQLSTATE from another constraint or column, from `ASSERT`, or from `RAISE` in the server's place | `consistent` | `regressions` | `violations-changed` |
| Code raised 40001, 55P03 or 57014, so its statement was never run | `consistent` | `regressions` | `raised-like-the-server` |
| A commit failed on a deferred trigger's arithmetic, and was never tried | `consistent` | `regressions` | `deferred-code-computes` |
| Code loses a row or advisory lock, gains `NOWAIT`, or sets an isolation level or a timeout | `consistent` | `inconclusive` | `locks-removed` |
| An index is dropped under SERIALIZABLE | `consistent` | `inconclusive` | `locks-removed-with-trigger` |
| A random default reads a changed setting, definer or row security. A sequence has another `START` or owner, and is restarted. | `consistent` | `inconclusive` | `replaced-values-changed`, `default-reads-settings` |
| Rows tie only under a changed setting or row security | `consistent` | undecidable | `order-keys-tie-by-setting` |
| Fewer notifications with one payload; those of a rule, of `tcn`, or under `session_replication_role` | `consistent` | `inconclusive` | `notifications-fewer`, `notifications-silenced` |
| A start-up option that the user may no longer set | `consistent` | `inconclusive` | `restricted-option-denied` |
| A clock, a race or an open order excused a new or dropped constraint, a new policy, or a division by zero in changed code | undecidable | `regressions` | `violations-under-doubt`, `deferred-code-computes` |
| A `FETCH` in a fixed order, or `SKIP LOCKED` in a lone session, excused other values | undecidable | `regressions` | `sure-cursor-changed` |
| A statement that timed out, met `NOWAIT` or failed with 428C9 or 2D000 in production is not run, and uses changed code | `consistent` | undecidable | `interrupted-uses-change` |
| A user who runs `SET SESSION AUTHORIZATION` is no longer a superuser | `consistent` | undecidable | `demoted-user-becomes-another` |
| Code draws from sequences in fewer places | `consistent` | `inconclusive` | `draws-fewer` |

Two choices:

- **Constraint names are compared, though a row can break two.** A restore makes constraints in production's order, and foreign keys in the order of their triggers' names, which
  sort OIDs as text. If the names still differ on an unchanged database, the request is undecidable. Numbers at the end of a foreign key's name are ignored, since a restore numbers partitions' copies afresh.
- **Lost locks are found in the text.** No result can show one, because the replay keeps the order that the lock made. Calling every changed routine that locks untested would bar
  all refactoring, so only the locks that it can reach are compared. That missed a lock which moves to other rows, until the later fix below.

One mistake: counting every error of class 42 at a commit as a deferred check took in 42P05, which a Parse of `COMMIT` can give. `TransparencyIT` caught it.

## Fixed later: what the server describes, warns of and reports

| Finding | Now | Test |
|---|---|---|
| A statement that was prepared and never run now fails, or is described otherwise | `inconclusive` | `ComparisonIT` |
| A parameter is described with another type. A column has another length or precision. | `regressions` | `ComparisonIT` |
| One of the server's own warnings comes or goes | `regressions` | `server-warnings-changed` |
| A setting that the server reports has another default, or changed code sets it | `inconclusive` | `server-reports-changed` |

The options below were weighed by reading the code. Only the chosen ones were built.

- **An unrun statement is a step of its session, between transactions.** A list of all such statements, tried once on the test database, lacks each session's user, search path and
  temporary tables. A record inside the transaction would change which probes the gateway may send, and would hold locks that the order knows nothing of.
  The price is that a table which only the transaction could see is gone, so "no such table" counts only for a changed one.
- **That step is no request.** Many drivers prepare in one round trip and run in the next. Counting those would change every capture's number of requests, and report each
  difference twice. A verdict's counts must add up to that number, so a difference is a remark in the reason, and not a mismatch. It is dropped if the session runs the statement later.
- **Not every length is compared.** A Describe of a statement gives the modifiers from the analysis, and one of a portal those from the plan, where a `CASE` may have been folded.
  Describing every statement on production would settle that, and cost a message for each.
- **Warnings are a set of SQLSTATEs.** Their wording changes between versions (the one for a table that `ANALYZE` skips did), and a warning about a statement's text comes once for each analysis.
- **Reported settings are compared at their sources.** The server reports them at a Sync, and a replay's Syncs and transaction blocks are not the client's. A client's own `SET` runs as in
  production, which leaves defaults, roles and changed code.

## Fixed later: what a replay does not run or see

The search left four kinds of change as `consistent`. One rule now covers them: where a replay does not run what the client sent, or sees no result of it,
and something that decides it has changed, it is untested.

| Finding | Now | Test |
|---|---|---|
| An interrupted statement has lost a right or a column | `regressions` | `interrupted-now-refused` |
| It would be refused by a new version | undecidable | `OverridesIT` |
| Its routine has lost a right, or its table has a new key | undecidable | `interrupted-depends-on-change` |
| A loop draws fewer values | `inconclusive` | `draws-less-often` |
| A `DO` block gives `setval` a changed routine's result | undecidable | `block-sets-sequence` |
| A lock moves to other rows, in code or in a client's statement | `inconclusive`, undecidable | `locks-moved` |
| A login trigger is added. A user was `NOLOGIN` before the restore. | `inconclusive` | `OverridesIT`, `PreparationIT` |

The choices were made by reasoning, and the rejected options were not built.

- **An interrupted statement is planned and not run.** Running it would take the locks and the time that ended it. A Parse alone checks no rights on tables. `EXPLAIN` does,
  but it folds constants and can be slow, so it has 200 ms and a 2 ms lock timeout, and only errors of class 42 count. Production may have been interrupted while it waited to parse a statement
  that was wrong all along, so a refusal is a mismatch only if a change explains it. `EXPLAIN` sees nothing inside PL/pgSQL, so the restore also notes rights, one entry for each object and grantee.
  That way a grant to a new role alters nothing.
- **Conflicts are no longer exempt.** The first fix assumed that a client tries a deadlocked statement again, and that this try is judged. Nothing makes it do so.
- **A routine's lead is compared.** Calling every changed routine that locks untested bars all refactoring. Comparing only the locking statement misses a key that comes from a variable.
  A slice by data flow would be exact, but needs every assignment and branch of PL/pgSQL. The statements up to the last lock hold everything that can decide it, and locks tend to come first. The cost
  is that a harmless change before the lock, or moving the lock into a helper, is now `inconclusive`.
- **Draws are not counted.** Production's first and last value for a statement also span what other sessions drew meanwhile, so values that are left over prove nothing.
- **A `DO` block's body is a string**, so the search for changed code had never looked into it. It does now, for every use of that search.

## Found and not fixed

A sum of floats that is a hundred times too high ends as undecidable, although no order of rows explains a difference of that size.
