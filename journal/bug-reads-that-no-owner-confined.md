# Some reads of production were not confined to a lesser user

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A plain user's function ran as the superuser if the database had an `ALWAYS` event trigger, or if she replaced a function in an index of the superuser's table.

**Cause.** A query that could not run as the owner silently ran as the URL's user. And only the owners of the table and its schema counted.

**Fix.** `Rivals` finds everyone who can put code in a query's way: also the owners of the functions, operators and types that planning reaches, and those who can overload them.
If there is none, the search path has only schemas that no lesser user can write to. That closes a further way, found by reading: an overload in the user's own schema, for a bare name in the superuser's function.
From PostgreSQL 17 on, `event_triggers = off` mutes any trigger. Where nobody can run the query, a URL that controls the server is refused, and a stop leaves the table unread.

**Cost.** A larger catalog query for each piece. Not timed.

**Tests.** `security/always-event-trigger-gives-code-the-admins-rights`, `new-body-of-an-indexed-function-runs-as-the-admin`, `overload-is-not-run-for-the-admins-index`.

## A URL that lacks the owner's role

Its queries kept its own rights, so code that was made behind the check could read every table, and every file if the URL may read the WAL.

**Fix.** Any role without rights can own the function that confines a query, since the view lends it the rows. `pg_stat_scan_tables` is one that every server has, and `pg_monitor` includes it. The guide and `check` now ask for it.
Where no role can plan the query, `Stakes` asks what the owner could gain, and any gain refuses the start. `--trust owners` is for a URL that cannot mute an event trigger. It is off by default, since an owner could then read all that the URL may.

| Not taken | Why |
|---|---|
| Refuse every such URL | It would stop the released guide's set-up, with one owner and a user who may only read. |
| `COPY table TO`, which plans nothing | It gives no `xmin`, generated columns, materialized views, sequences or ranges of pages. |
| Check and plan in one step | The server takes in catalog changes at any new lock. |

At first a column's type without `USAGE` failed that view, which an independent model-run test found. Such a column is now copied as its printed text (`security/type-without-usage-fails-a-readers-start`).

At first [the closed catalogs did not count](bug-reader-gave-the-closed-catalogs-away.md).

**Cost.** Such a URL's rows take the server about twice as long to copy. Some starts are refused until one role is granted.

**Tests.** `security/code-made-behind-the-check-gets-a-readers-rights`, `reader-who-cannot-confine-a-query-is-refused`.
