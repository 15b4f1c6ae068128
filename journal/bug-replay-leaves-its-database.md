# A replay acted outside its database, or as the test URL's user

Found by independent model-run tests of rights and of the guards.

## How it showed

- A captured `CREATE EXTENSION dblink` brought the real functions back, and a job then wrote to production's server.
- Dynamic SQL made roles on the test server: from a table, through a routine or a trigger, or with the kind of object as an argument.
- `RESET SESSION AUTHORIZATION` in a routine made a plain user's session the superuser's. A `set_config` that production denied succeeded, as a false regression.

## Cause

All three guards worked before the run: the restore cut code off once, and the analysis read statements' text.

## Fix

- An event trigger runs the restore's own cut-off on whatever a replayed command makes, in that command.
- Each `EXECUTE` that leaves more than values to run time passes its command through `reprise.checked`, whose pattern is built from the word lists of `Outside`.
  A routine that acts outside refuses to run in a replay. The error is `assert_failure`, which `WHEN OTHERS` does not catch, and it ends the run as inconclusive.
- `set_config` with a computed name, and changes of the session's user in code, go to a stand-in that takes the captured user for the login.
  `RESET session_authorization`, spelled as a setting, is now known as a reset too.

At first the stand-in also took the place of an application's own `set_config` with three arguments. A database that has one now keeps its bare calls, which
`security/own-set-config-is-kept` shows.

## What the server cannot enforce

| Idea | Why not |
|---|---|
| An event trigger on server commands | None fires for shared objects. |
| Counting writes to shared catalogs before the commit | It misses files, signals and deferred triggers. |
| Logging in as the captured user | It is the only complete fix for the login, and needs every password. |
| Setting a password for the run | It changes a role of the test server, and outlasts a killed run. |
| A login role of the run's own, which is a member of the user's | It changes the test server outside the database, and `pg_hba.conf` may not admit it. `session_user` would differ, so runs would get the doubts of borrowed roles. Not tried. |
| `session_authorization` in the start-up packet | The server overrides it with the login. |

So the checks still read text, though at run time. Code that is written to evade them can: by `query_to_xml`, PL/Perl, or setting `reprise.login`.
`security/evasive-code-becomes-the-admin` shows that, and is expected to fail.

## Cost

Three regular expressions for each such dynamic command, and a PL/pgSQL call for each such `set_config`.

## Tests

`security/replay-writes-to-another-server`, `dynamic-sql-calls-a-server-command`, `denied-change-of-user-is-a-regression`; `security/dynamic-sql-reaches-the-server`,
`dynamic-sql-cannot-leave-the-database`, `new-extensions-are-cut-off`, `replayed-session-becomes-the-admin`, `session-keeps-its-user`.

## SQL that a function runs

`pg_reload_conf()` within `crosstab`, `ts_stat` within `query_to_xml`, or PL/Perl did reload the test server. The server's own such functions now have stand-ins that pass their query through `reprise.checked`.
`crosstab` returns its caller's row type, which no stand-in can, and to wrap its argument would also hit the common alias `AS crosstab (…)`. So its strings, and any quoted text in another language's routine,
are read as SQL when the capture is stopped, and such a request is not replayed. SQL that they compute stays unchecked: only cutting off every such routine would stop it.

Tests: `security/sql-within-a-function-is-fenced`, and `UnfencedCodeTest`. PL/Perl itself was run once before and once after the fix, since the suite does not install it.
