# A `setval` past the gateways proved a false run of draws

**Found by** a review of [the fix for a restart](bounds-from-before-a-restart.md). Two loads behind such a `setval` were a regression on an unchanged server.

**Cause.** The gateway kept its lower bound, and one load's draws happened to fill the room above it.

**Fix.** If another statement has ended with a value in that room, the bound proves no run.

**Left open at first.** The other statement may still be running: `ordering/direct-setval-beside-a-longer-load`. Its draws would have to equal the step back exactly.
To read the sequence would lock it. To distrust a bound beside any running statement would put ordinary concurrent loads in doubt. The log does not tell a `setval` from a draw.

**Second fix.** The rows outrank the bound. If a statement's row changes or its result have a drawn value outside the run, the stop drops the run and takes the values from those rows, or doubts them.
That does not depend on how the bound went stale, so it also covers another gateway's late news.

With neither, it is a limit. The surviving rows could refute the run too, but that is a scan of production for each table that any bulk load wrote, to guard against a coincidence.
To compare all counted draws with the distance moved takes another pass over the capture, and misses a step back that uncounted draws make up for.

**Cost.** The stop reads the row changes of each statement that drew several values. That was not timed.

**Tests.** `ordering/direct-setval-proves-a-false-run`, `direct-setval-beside-a-longer-load`, `returned-keys-refute-a-run`, `PositionsTest`.
