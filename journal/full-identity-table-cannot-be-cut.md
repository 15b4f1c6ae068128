# An identity under REPLICA IDENTITY FULL cannot be cut

Found by an independent model-run test of recording and replay.

**How it shows.** If a client updates a table that has no primary key, a `GENERATED ALWAYS` identity and `REPLICA IDENTITY FULL`, every sliced run and stretch fails.

**Cause.** `RollForward.flush` makes such updates with `reprise.apply`, which assigns every column, before `StandIns` has replaced the identity.

**First fix.** An applied update left out an `ALWAYS` identity that kept its value. One that set the column to its default still failed (`slices/renumbered-identity-cannot-be-cut`).

**Fix.** `RollForward` makes each such identity `BY DEFAULT` while it applies rows, which replaces that special case.

**Test.** `src/test/cases/slices/full-identity-table-cannot-be-cut.sh`.
