# A lock past the gateways that failed a key check is lost

Found by an independent model-run test of recording and replay.

**How it shows.** A job past the gateways locks a row with `FOR UPDATE` and updates it. A client's older `REPEATABLE READ` insert that refers to the row gets 40001. It succeeds in the replay, which is a false regression.

**Cause.** `Strays` applies the commit as a plain update, which is no update of the key. `CutSurvey.keepLockersBetween` handles this for cuts, and nothing does for writes past the gateways.

**Fix.** Row changes show no locks, so the failure cannot be repeated. `SerializationFailures` doubts a 40001 of a statement that shares rows, if a write past the gateways changed what it reads since its transaction began.

**Test.** `src/test/cases/row-changes/direct-locker-fails-a-key-check.sh`.
