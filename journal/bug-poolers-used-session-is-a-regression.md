# A pooler's used server process gave a false regression

**Found by** an independent model-run test of the gateway. One client set a custom setting. The next read it as empty in production, and as null in the replay.

**Cause.** A session that logged in during the capture was taken to be new. A pooler's `DISCARD ALL` leaves custom settings defined.

**Fix.** Behind a pooler, a new session is asked for the custom settings that the database's code names. The server cannot list others, so a read of another that the session has not set is in doubt.

**Cost.** One question for each new session, if code names any such setting.

**Tests.** `proxy/poolers-used-session-is-a-regression`.
