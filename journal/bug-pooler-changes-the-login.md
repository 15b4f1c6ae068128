# A pooler's login gave false regressions

**Found by** an independent model-run test of the gateway, with ordinary PgBouncer settings in session mode.

**Cause.** A session was taken to have just what its start-up packet said. But a pooler drops ignored parameters, gives others by `SET`, adds its own, and may log in as another user.

**Fix.** Behind a pooler, each session is asked for its state. Its start-up is what its server process began with, and those of the client's settings that a `RESET` would give anyway. Its user is the one that the login reported.

**Cost.** Behind a pooler, one question ahead of each new session's first recorded request.

**Left.** A custom setting in `options` is recorded as set, so a replayed `RESET` empties it. PgBouncer passes none on.

**Test.** `proxy/pooler-changes-the-login`.
