# The upgrade guide copied defaults and passwords wrongly

**Found by** an independent model-run test of the operator's tools, which followed step 1 word for word.

| How it showed | Cause |
|---|---|
| The test server's `admin` became read-only. | It got the defaults of production's `admin`. |
| Users could not log in with the password of `admin`. | They got a copy of its hash, and an MD5 hash is salted with the user's name. |
| Without a superuser, they got no password. | The step read `pg_authid`. |

**Fix.** The step leaves out the defaults of `admin`, and has the server hash the password for each user that it makes. The password travels as `COPY` data, since a statement with it in could be logged.

**Cost.** The server sees the password in clear, as does the network without TLS. Users who were there before get none. The password could still leak, so psql [now hashes it](guide-leaks-the-admins-password.md).

**Tests.** `operations/guide-with-md5-passwords` and `operations/guide-without-a-superuser`.
