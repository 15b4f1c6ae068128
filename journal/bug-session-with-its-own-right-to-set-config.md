# A session's own right to call set_config went unused

Found by an independent model-run test of pooled sessions.

**How it showed.** Only the application's user might call `set_config`. Its session from before the start ran `DISCARD ALL`, set its tenant in a routine and read. A changed policy gave only `inconclusive`.

**Cause.** A gateway needs that function to learn a custom setting's default, and used it only if `PUBLIC` might. A server checks the right before it runs any part of a query, so one question cannot try both ways.

**Fix.** The plain question also says whether the session has the right. If so, and a default is open, the gateway asks again. If that fails because the role has changed since, the next plain answer stands.

**Cost.** One more question for each such session, at a start. A session without the right is in doubt as before.

**Tests.** `replay/routine-leaves-a-default-in-doubt`. Three cases of that doubt ran as a superuser, and now take a plain role over the start so that they still meet it.
