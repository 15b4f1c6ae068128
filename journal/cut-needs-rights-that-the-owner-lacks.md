# A cut needs rights that the owner lacks

Found by an independent model-run test of recording and replay.

**How it shows.** A stretch fails with "permission denied" if the owner of a written table may not call `set_config`, or use the schema of the type of a column.

**Cause.** `NetChanges.applyTo` runs as the owner a statement that calls `set_config` and names each type.

**Test.** `src/test/cases/lost-work/cut-needs-rights-that-the-owner-lacks.sh`.
