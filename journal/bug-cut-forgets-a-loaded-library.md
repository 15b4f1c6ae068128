# A cut forgot a loaded library

**Found by** an independent model-run test of resuming.

**How it showed.** A session used pg_trgm. Behind a cut it read one of that extension's settings, or set a value that it refuses, and an unchanged server had `regressions`.

**Cause.** A library defines its settings as it is loaded. The session's new connection had not loaded it.

**Fix.** No cut lies between a session's first statement and one that `LibrarySettings` finds: a read of a library's setting, by the client or a routine, or a refused `SET` of any custom setting. A `SET` that succeeds forbids none, since pools send those all day. `LOAD` at the cut lost, as it needs a superuser.

**Left.** A library's settings are known by their prefix, since nothing tells them from an application's. A read of an uncommon extension's setting, or one inside a view, is not found. Stored captures keep their cuts.

**Test.** `slices/cut-forgets-a-loaded-library`.
