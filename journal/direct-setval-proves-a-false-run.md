# A `setval` past the gateways proved a false run of draws

**Found by** a review of [the fix for a restart](bounds-from-before-a-restart.md). Two loads behind such a `setval` were a regression on an unchanged server.

**Cause.** The gateway kept its lower bound, and one load's draws happened to fill the room above it.

**Fix.** If another statement has ended with a value in that room, the bound proves no run.

**Left open.** The other statement may still be running: `ordering/direct-setval-beside-a-longer-load`. Its draws would have to equal the step back exactly.
To read the sequence would lock it. To distrust a bound beside any running statement would put ordinary concurrent loads in doubt. The log does not tell a `setval` from a draw.

**Cost.** None.

**Tests.** `ordering/direct-setval-proves-a-false-run`, `PositionsTest`.
