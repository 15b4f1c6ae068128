# Behind a pooler, a start failed on a database in LATIN1

**Found by** an independent model-run test of the gateway. `capture start` failed with the driver's "client_encoding parameter was changed", and likewise under a `DateStyle` that is not ISO.

**Cause.** To read the server's own settings, Reprise ran `RESET ALL`. A pooler gives a client's start-up settings by `SET`, so that took the driver's away, and it hung up.

**Fix.** Behind a pooler, each setting is reset by name, apart from those two. They are then read as on a direct connection, where the driver overrides them too.

**Cost.** None. **Test.** `capture/pooler-fails-a-start-on-latin1`.
