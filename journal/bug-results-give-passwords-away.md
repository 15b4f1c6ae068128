# Plans, monitors and generated commands gave passwords away

**Found by** an independent model-run test of rights and secrets.

**How it showed.** A capture held a view's password in the result of `EXPLAIN VERBOSE`, a login's in a read of `pg_stat_activity`, and one in the query that psql's `\gexec` takes its command from.

**Cause.** `EXPLAIN` did not count as a read of code. Results were searched for a whole password in plain quotes. A query's strings counted only if the server might run them.

**Fix.** `EXPLAIN` counts. The start of a password in any quoting is enough. A query that spells out such a command loses its strings and rows.

**Cost.** A gateway joins the strings of each query that begins with a value, `format`, `concat` or `CASE`. Not timed.

**Tests.** `security/explain-gives-a-views-password-away`, `monitor-gives-a-login-password-away`, `gexec-gives-a-login-password-away`.
