# Replaying without a superuser

## The problem

A replay logs in as the test URL's user, and became each client's user with `SET SESSION AUTHORIZATION`. Only a superuser may do that, and managed services have none. So any capture
with a second role was refused there.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Log in as each client's user | It is exact, but Reprise would have to be given every password, and the capture rightly has none. |
| Set those roles' passwords on the test server | A replay must not alter what the server's other databases share. |
| `SET ROLE` after the login | `RESET ROLE` would lead to the administrator, whose rights would then hide a lost grant. |
| **`role` in the start-up packet** | Chosen. It becomes the session's default, so `RESET ROLE` returns to it. |

That leaves `session_user`, which audit triggers and policies use. It gets a stand-in, like `now()`, but only where roles are borrowed, so a superuser's replay is as it was. `SET ROLE NONE` is sent as `SET ROLE TO DEFAULT`.
My first rule for finding it also matched `THEN UPDATE SET role = 'none'` in a `MERGE`.

## The restore

- A plain user can give a table only to an owner who may create in its schema, and a dump grants that last, or never. So the restore opens the schemas to everyone while it defines objects, and closes them before it applies their own rights.
- Which of the rest is allowed differs from one service to the next, so it is not predicted. An entry that is denied counts as left out, which already keeps a difference from being called a regression. Code that cannot be cut off still ends the restore.
- A role's defaults go into the start-up packet, where one such as `log_statement` fails the login. Those are dropped.

## Requests that use their login

The server checks `SET ROLE` against the user who logged in, and reports that user as `session_authorization`. At first a top-level change of role that ended otherwise than in production stopped the run,
and one inside a routine was not recognized. Small cases then showed a false mismatch for `current_setting('session_authorization')`, and a revoked role that ended as `consistent`, because the administrator still had it.

| Option | Why not |
|---|---|
| Make a login role for each client, as a member of the client's | The checks would be exact, but it alters the whole server and needs a line in `pg_hba.conf`. |
| More stand-ins: for `current_setting`, `SET ROLE` in PL/pgSQL, and the text that `EXECUTE` runs | `role` is `none` or the user's own name in production, and a borrowed session cannot tell which. Each form would be one more rewrite of the user's code, for rare SQL. |
| Stop the run at the first difference after such a request | One `SHOW role` would make a capture useless. |
| **Find such requests by their words, and let a baseline say how far they matter** | Chosen. |

Until a baseline has run, any difference after such a request is undecidable, since the session may be another user and others read what it writes. If only those requests' own results differed in a baseline, only
they are excused from then on. If nothing did, nothing is. So a word that is found wrongly costs one baseline and no more. A baseline holds only while the administrator has the same roles, since those decide what `SET ROLE` allows.

Memberships are compared directly, as a borrowed session cannot test them: one that a client's user has gained or lost rules `consistent` out, as does changed code that uses its login. From version 16 on, a member
may lack the `SET` option, so the capture records which roles each may take.

## Doubts that never cleared

On a managed service the log cannot be read, so autovacuum's first `ANALYZE` puts a capture in doubt. Only a `consistent` baseline cleared that, and one unmended `statement_timestamp()` ruled such a baseline out for good: no
change was ever a regression. What clears a doubt is that it caused no mismatch, so now any whole baseline does in which nothing differed beyond its other doubts.

## Django

Django 3.2 with psycopg2 ran the ORM, sessions and the admin pages from four threads, 4,022 requests, from version 15 to 18. Neither URL named a superuser, and an `ANALYZE` put the capture in doubt.

| The test URL's user | Undecidable | With those accepted | A changed function |
|---|---|---|---|
| may set `session_replication_role` | 80: the one update with `Now()` | `consistent` | `regressions`, 240 mismatches |
| may not, so nothing is mended | 198: reads of that column, and one cursor's fetch | `inconclusive`, since that table differs | `regressions`, 240 mismatches |

## Left open

- Unknown reach counts as using the login: dynamic SQL that is not one string or a `format` of literals, a cascade's parent if its child does, and any schema change if an event trigger does. The first rule asked only for a first word that is spelt out, and missed `'SET ' ||` a table's text. The wider one also replaced the search of a routine's arguments.
- A database setting that the restore could not give used to show as a mismatch in an `inconclusive` run. Sessions now get a custom one at their start. The three that need a superuser and decide what statements do refuse the restore. Refusing for any setting would shut out managed services over one such as `log_statement`.
- A table that forces row security needs `BYPASSRLS`, to compare and mend its rows. The replay is refused with that statement.

No real managed service was tried: the tests use plain servers with such an administrator.
