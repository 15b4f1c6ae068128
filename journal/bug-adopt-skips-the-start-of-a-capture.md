# Adopt skips the start of a capture

Found by an independent model-run test of physical clones.

**How it shows.** After `pg_upgrade`, a clone from the printed point was put inside the window. The requests before that were never replayed.

**Cause.** The upgrade makes the window's IDs look committed. `ClonePosition` then counted commits that deleted all they wrote as present, with no evidence.

**Fix.** Such commits count only up to one that has left a trace: an older row is gone, or a table has a new file that no earlier commit explains. Without a trace the rows are the same either way, so the earlier position is right.

**Tests.** `clones/adopt-skips-the-start-of-a-capture`.
