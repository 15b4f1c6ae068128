# Adopt applies commits twice

Found by an independent model-run test of physical clones.

**How it shows.** A table has no key, and an update kept a large value. The top-up repeated commits that the clone had, or `adopt` blamed someone for their rows.

**Cause.** A row change leaves such a value out, and `NewestRows` looked rows up by all their values. So the commit seemed to have left no row.

**Fix.** It takes kept values from the old row. If the change still lacks a column, it compares the others with each of the table's newest rows.

Reading showed a second way to miss a commit. After a wraparound, the one row that was sampled for an ID could be an old row with the same 32 bits. Four are now taken from each end of the table.

**Left.** A commit is still missed if such an old transaction has four rows both before and after its own, in every table that it wrote.

**Tests.** `clones/adopt-applies-commits-twice`, `clones/adopt-blames-an-update-beside-a-large-value`, `clones/old-row-shares-a-commits-id`.
