# A replayed session could take the rights of the test URL's user

**Found by** an independent model-run test of rights.

**How it showed.** A plain user's `set_config('session_authorization', NULL, false)` inside `query_to_xml` made its replayed session the test server's superuser.

**Cause.** Each session logged in as the test URL's user and then lowered itself. The server lets a session go back to its login, and no stand-in reaches all SQL.

**Fix.** A session logs in as its own user, with the test URL's password or none. The guide's first step copies that password's hash to the users that have none.
Where the server refuses, the session lowers itself as before, and the verdict warns of it. So set-ups from the earlier guide keep working, and keep the flaw.

| Option | Why not |
|---|---|
| Reprise sets the users' passwords | It alters what all the server's databases share, and clusters that share a server would undo each other's. |
| A login role for each user | The same. `session_user` would also be wrong, which puts more requests in doubt. |
| `session_authorization` in the start-up packet | The login's own value has the higher priority. |
| Revoke `set_config` and wrap it | A `SECURITY DEFINER` wrapper may not change the role, and other languages run `RESET` by themselves. |
| Refuse a replay whose users cannot log in | It closes the flaw, but stops every existing set-up with passwords, and those whose `pg_hba.conf` admits only one user. |

A clear password is sent only for the URL's own user, since a server may pass it to a directory that locks accounts. With a login trigger, sessions do not log in as themselves:
the capture already has what the trigger wrote.

**Cost.** In each run, each test gateway opens three short connections for each user. The server logs one failed login for a user with another password.
Sessions no longer use the connections that the server reserves for superusers, until the others are taken.

**Tests.** `security/evasive-code-becomes-the-admin`, `guide-keeps-sessions-within-their-rights`, `refused-own-login-is-replayed`.

An independent model-run test of this fix found a role's default for `plpgsql.variable_conflict` lost: the server accepts it at login, and drops it when the library loads.
A session that needs an extension's setting now has the test URL's login. `security/own-login-loses-a-librarys-default` shows it.

## Sessions that still have the URL's login

A warning was no fix, and the guide's passwords do not end the fallback: a setting or a connection limit brings it about too.

| Option | Result |
|---|---|
| Refuse the fallback for a superuser's URL | Complete. But it stops plain SQL under a login trigger, a role's default or a connection limit, which the guide allows. |
| Lend users a password | It alters the server, and helps with only one of the five causes. |
| Replace the server's own `set_config` and `query_to_xml` in the test database | A wrapper must call the real one with its caller's rights, and so the caller can too. |
| A stand-in for `query_to_xml` alone | It covers only the old case. An aggregate over `set_config` made a plain user the superuser too. |
| Stop only the session that runs such code | Another session, with its own login, can make the code first. |
| **Stand-ins, and never both in one run** | Chosen. |

A run may have lowered sessions, or code that no fence follows, but not both. Two sequences in the test database are the flags, since all gateways and dynamic SQL must see them and no rollback may undo them.
Each side raises its own and then reads the other. `UnfencedCode` looks at the database's definitions and at each statement after its rewrite, and `reprise.checked` at dynamic SQL.
The stand-in for `set_config` now resets `reprise.login` before it trusts it, and a hand-written `reprise.checked(…) || more` is checked again.

`--trust logins` turns the rule off. It is off by default, since the code could then take over the test server.

**Left.** The checks read text, so only a user's own login is enforced by the server, and the verdict still says so. Text under `standard_conforming_strings = off`, and a `%L` within quotes, did get past them, and are now caught:
`security/backslash-quote-becomes-the-admin` and `literal-within-quotes-becomes-the-admin`. To refuse only where a user would gain is to refuse them all, since every such user lacks some right of the URL's.

**Cost.** One more reading of the definitions as a run begins, and a pass over each new statement's tokens. Not timed.

**Tests.** `security/evasive-code-without-a-login`, `unfenced-code-never-meets-the-urls-login`, `UnfencedCodeTest`.
