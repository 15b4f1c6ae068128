# A call of lastval let a cut split another session

**Found by** an independent model-run test of resuming. A cut fell behind a cursor `WITH HOLD`, which gave a false regression.

**Cause.** A pin of one step was merged with those around it, and the result was then dropped as empty.

**Fix.** An empty pin is dropped first. Captures that are stored keep their index.

**Cost.** None.

**Tests.** `slices/lastval-lets-a-cut-split-another-session`.
