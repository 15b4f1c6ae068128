# A pooler hid an advisory lock from before the start

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** Behind PgBouncer in session mode, a session freed a lock that it had taken before the start. The replay's answer was false, and a mismatch.

**Cause.** The start lists the holders' processes, and a gateway compared them with the ID in the session's cancel key. A pooler makes that up.

**Fix.** Behind a pooler, if anyone held such a lock at the start, a session that has sent SQL is asked for its own.

**Cost.** Each such session reads `pg_locks` once, ahead of its first recorded request.

**Tests.** `judging/pooler-hides-an-earlier-advisory-lock`.
