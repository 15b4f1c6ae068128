# Some reads of production were not confined to a lesser user

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A plain user's function ran as the superuser if the database had an `ALWAYS` event trigger, or if she replaced a function in an index of the superuser's table.

**Cause.** A query that could not run as the owner silently ran as the URL's user. And only the owners of the table and its schema counted.

**Fix.** `Rivals` finds everyone who can put code in a query's way: also the owners of the functions, operators and types that planning reaches, and those who can overload them.
If there is none, the search path has only schemas that no lesser user can write to. That closes a further way, found by reading: an overload in the user's own schema, for a bare name in the superuser's function.
From PostgreSQL 17 on, `event_triggers = off` mutes any trigger. Where nobody can run the query, a URL that controls the server is refused, and a stop leaves the table unread.

**Left.** A URL that may only read, and lacks the owner's role, is not refused. The guide allows that set-up, and a refusal would push users to give Reprise more rights.
`security/code-made-behind-the-check-gets-a-readers-rights` stays open.

**Cost.** A larger catalog query for each piece. Not timed.

**Tests.** `security/always-event-trigger-gives-code-the-admins-rights`, `new-body-of-an-indexed-function-runs-as-the-admin`, `overload-is-not-run-for-the-admins-index`.

## A second look at the reader's URL

| Way | Why not |
|---|---|
| Refuse it unless an option names the risk | The open case has just the roles that the guide allows, as `_upgrade-guide.sh` and `capture/first-large-object-fails-the-stop` do. No rule refuses one and starts the others. |
| Confine the query to a role that the reader has | Such a role is `pg_read_all_data`, which is the right at stake. |
| `COPY table TO`, which plans nothing | It is the one way that runs no code. It needs digests on the client, and gives no `xmin`, on which generated values and the search for bypassing writes rest. |

None was built.
