# A failed fetch loses its cursor

Found by an independent model-run test of recording and replay.

**How it shows.** A `FETCH` from a locking cursor waits and gets 40001. The replay gets 34000, and is inconclusive on an unchanged server.

**Cause.** The `FETCH` needs rows, so its failure is not forced. `Stamper.endTries` rolls back past the `DECLARE` before it tries the `FETCH`.

**Fix.** A fetch's serialization failure is forced, and counts as interrupted.

**Test.** `src/test/cases/replay/failed-fetch-loses-its-cursor.sh`.
