# An identity under REPLICA IDENTITY FULL cannot be cut

Found by an independent model-run test of recording and replay.

**How it shows.** If a client updates a table that has no primary key, a `GENERATED ALWAYS` identity and `REPLICA IDENTITY FULL`, every sliced run and stretch fails.

**Cause.** `RollForward.flush` makes such updates with `reprise.apply`, which assigns every column, before `StandIns` has replaced the identity.

**Fix.** An applied update leaves out an `ALWAYS` identity that keeps its value. One that sets such a column to its default is an untested lead.

**Test.** `src/test/cases/slices/full-identity-table-cannot-be-cut.sh`.
