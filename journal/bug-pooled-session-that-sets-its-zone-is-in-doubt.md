# A pooled session that set its time zone was in doubt

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A client behind PgBouncer sent `SET TIME ZONE` first, as Rails and Django do. All its later calls of code with a time constant were in doubt, so a real change was `inconclusive`.

**Cause.** The fix for [a pooler's login](bug-pooler-changes-the-login.md) brought it. The stop took a session with settings for one that was open at the start, and so might have run that code under another zone. Now every pooled session has settings.

**Fix.** The greeting says that the session had sent no SQL.

**Cost.** None. **Test.** `judging/pooled-session-that-sets-its-zone-is-in-doubt`.
