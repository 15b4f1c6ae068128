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

**Tests.** `security/evasive-code-becomes-the-admin`, `guide-keeps-sessions-within-their-rights`, `refused-own-login-is-replayed`. Open: `evasive-code-without-a-login`.

An independent model-run test of this fix found a role's default for `plpgsql.variable_conflict` lost: the server accepts it at login, and drops it when the library loads.
A session that needs an extension's setting now has the test URL's login. `security/own-login-loses-a-librarys-default` shows it.
