# A start filled a pooler's pool

**Found by** an independent model-run test of the gateway. Behind PgBouncer in session mode, an application had 20 spare sessions. After `capture start`, its other clients hung until the pooler disconnected them, even after an abort.

**Cause.** A pooler gives a session its server connection at its first request, for good. The start asked every open session for its settings, and spared unused ones only under other names than the URL's.

**Fix.** Behind a pooler, a start asks no session that has sent nothing. Each is asked ahead of its first recorded request anyway.

**Cost.** None. **Test.** `proxy/start-fills-a-poolers-pool`.
