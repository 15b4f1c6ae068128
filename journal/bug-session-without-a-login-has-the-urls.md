# A session that cannot log in as its own user has the test URL's login (open)

**Found by** a model-made review of [the logins](sessions-log-in-as-themselves.md).

**How it shows.** The test server's log has a plain user's statement under the superuser's login. Only checks of its SQL keep it from going back to that. No way past them is known.

**Cause.** Only a superuser's login may take another user's identity, and the server lets it undo that.

| Tried in `psql`, on 15 and 18 | Result |
|---|---|
| Log in as a superuser of Reprise's own, become the user, and then take `SUPERUSER` from that login | On 15 the session still became `postgres`: the server remembers the right from the login. On 18 it was held, but could not become its own user again either, which a replayed `DISCARD ALL` needs. It also takes a new role for each session. |
| Log in as a role of Reprise's own that has only the user's role | The server held it on both. But `session_user` is wrong, so requests that use it would be in doubt under a superuser too. It cannot take a superuser's setting, so it cannot help a session that begins with one. `pg_hba.conf` must admit it, and all the server's databases share it. |

The second could help where only the password or a connection limit is in the way. It was not built. A refusal would stop every database that has a login trigger or a role's default for an extension.

**Tests.** `security/session-without-a-login-has-the-urls`, which is expected to fail.
