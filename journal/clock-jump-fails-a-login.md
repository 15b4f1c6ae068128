# A jump of the clock failed a login

**Found by** the check from outside, as [finding 16](promise-check.md). Beside 50 jumps a second, `replay` could not log in to PostgreSQL.

**Cause.** Not the server's clock, as was thought, but the command's. With only the server's jumping, 1,003 of 1,003 logins succeeded, and with both 941 of 951. Java's default
socket goes through `SocksSocketImpl`, which times a connect by the wall clock.

**Fix.** The driver gets sockets with no proxy.

**Cost.** Java's `socksProxyHost` no longer applies to these connections. It never did to a gateway's or to `pg_dump`'s.

**Test.** `proxy/clock-jump-fails-a-login`.
