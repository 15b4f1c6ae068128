# A slice loses an upsert's lock

Found by an independent model-run test of recording and replay.

**How it shows.** An upsert assigns a unique column its old value, and a `REPEATABLE READ` insert that refers to the row then gets 40001. With a cut inside the upsert's transaction the insert succeeds, which is a false regression.

**Cause.** `Residue.locksRows` knows only locking queries. `ON CONFLICT DO UPDATE` that assigns a unique column locks in the same way, so `CutSurvey` should keep cuts away from it.

**Fix.** `Residue.locksKeys` also counts any update that may assign a unique column. That moves a cut only near a serialization failure.

**Test.** `src/test/cases/slices/slice-loses-an-upserts-lock.sh`.
