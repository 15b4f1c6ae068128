# The slot outlasted absent recorders

**Found by** an independent model-run test of capturing. Under a light load it was read for two minutes without them, where the manual said 30 s.

**Cause.** Only a full socket ended the connection after 30 s.

**Fix.** The reader lets go once a part has not been stored for 30 s.

**Cost.** Recorders that are away for 75 s now cost the row changes under any load.

**Tests.** `row-changes/slot-outlasts-absent-recorders`.
