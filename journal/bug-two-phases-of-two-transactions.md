# Phases of two transactions were paired

**Found by** an independent model-run test of two-phase commit. A write that production had rolled back took effect in a replay.

**Cause.** A first phase was paired with the next second phase of its ID. Its own had bypassed the gateways, and so had the first phase of the next transaction with that ID.

**Fix.** A pair stands only if the WAL shows that outcome for the first phase's transaction. Where the WAL cannot be read, the bypassing commit is a doubt anyway.

**The same mistake.** An ID was compared by a value that was empty for any string with Unicode escapes, which gave a false gap.

**Left.** If both transactions end the same way, they are still paired. The rows are then right, but the first keeps its locks for too long.

**Tests.** `events/reused-gid-commits-a-rolled-back-write`, `events/two-phase-ids-with-unicode-escapes`.
