# A Close message for a cursor from `DECLARE` went unrecorded

**Found by** an independent model-run test of PostgreSQL's clients.

**How it showed.** The replay kept the cursor, so the name's next use got 42P03, as a regression. The same went for a statement from `PREPARE`.

**Cause.** The manual lists such a message as a gap, but only Bind and Execute were checked. A Close succeeds whether its name exists or not, and drivers close portals that are long gone.

**Fix.** A session remembers its last 256 names from SQL, and a Close of one is a gap. This is rare: it takes libpq 17's `PQclosePortal` on what SQL made.

**Left.** A cursor that a routine opened is not known by name.

**Test.** `proxy/close-message-names-what-sql-made`.
