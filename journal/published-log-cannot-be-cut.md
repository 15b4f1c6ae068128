# A published table with no key cannot be cut

Found by an independent model-run test of recording and replay.

**How it shows.** If clients add rows to a published table with no replica identity, every sliced run and stretch fails with "cannot delete from table".

**Cause.** `NetChanges.applyTo` sends its `DELETE` even if no row is to go, and the server checks the replica identity first.

**Fix.** The statement has a `DELETE` only if a row is to go.

**Test.** `src/test/cases/slices/published-log-cannot-be-cut.sh`.
