# An uncommon extension's setting was no change

**Found by** a model-made review of an earlier fix, which listed common extensions' settings.

**How it showed.** The test server's configuration had another value for an extension that the list lacked. An accepted read gave other results, and the run was `consistent`.

**Cause.** A server lists a library's settings only in a session that has loaded it.

**Fix.** A start loads each extension's library in a session of its own, and keeps the names. `LOAD` takes a superuser, so it explains a call of one of the library's functions, which does not run.

**Option that lost.** Comparing every setting with a dot would count each hosting provider's own as a change.

**Cost.** One more connection at a start, after the pause.

**Test.** `judging/accepted-read-hides-a-rare-extensions-setting`.
