# An applied update loses its key lock

Found by an independent model-run test of recording and replay.

**How it shows.** A job past the gateways assigns a unique column its old value under a `BEFORE UPDATE` trigger, and fails an older snapshot's key check. If a routine catches that failure, or `SET CONSTRAINTS` raises it, the replay reports a false regression.

**Cause.** `reprise.unchanged_keys` leaves the column out, so no key is locked. `SerializationFailures` doubts only a 40001 that reached the client, of a statement that shares rows.

**Fix.** `SerializationFailures` also watches `SET CONSTRAINTS`, and code that may catch the error under one snapshot.

A caught one across a cut gave a false regression too, since the slice applies the locker's commit as row changes. `CutSurvey` now uses the same test, and keeps cuts out of such lockers (`slices/caught-conflict-crosses-a-cut`).

**Test.** `src/test/cases/row-changes/applied-update-loses-its-key-lock.sh`.
