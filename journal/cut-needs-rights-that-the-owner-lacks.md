# A cut needs rights that the owner lacks

Found by an independent model-run test of recording and replay.

**How it shows.** A stretch fails with "permission denied" if the owner of a written table may not call `set_config`, or use the schema of the type of a column.

**Cause.** `NetChanges.applyTo` runs as the owner a statement that calls `set_config` and names each type.

**Fix.** A cut now loads rows as a restore does: as the test URL's user, while `OwnersRights` has users' functions run as their owners.

**Test.** `src/test/cases/slices/cut-needs-rights-that-the-owner-lacks.sh`.
