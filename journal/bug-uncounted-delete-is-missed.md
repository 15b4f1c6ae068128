# adopt missed a delete that was not counted

**Found by** an independent model-run test of clones.

**How it showed.** A superuser turned `track_counts` off and deleted a row in a clone. It was adopted, and had `regressions`.

**Cause.** Only the statistics show a delete to SQL.

**Fix.** `adopt` also reads the clone's WAL since its recovery, and refuses a committed write to a table.

**Option that lost.** Doubting each clone whose WAL is gone would hit all that were only analyzed some time before.

**Left.** The WAL may have been recycled, or be closed to the test URL's user.

**Tests.** `clones/uncounted-delete-is-missed`. `clones/uncounted-delete-behind-a-recycled-wal` is expected to fail.
