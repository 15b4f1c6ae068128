# A table with forced row security and a check cannot be cut

Found by an independent model-run test of recording and replay.

**How it shows.** A stretch fails if a written table has a check that calls the function of a plain user, and forced row security or a revoked `DELETE` stops its owner.

**Cause.** `NetChanges.applyTo` deletes and inserts through `reprise.as_owner`, which keeps to the owner of such a table.

**Fix.** A cut now loads rows as a restore does: as the test URL's user, while `OwnersRights` has users' functions run as their owners.

**Test.** `src/test/cases/slices/forced-row-security-cannot-be-cut.sh`.
