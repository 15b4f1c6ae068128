# Stops and aborts that race

**Found by** independent model-run tests of trimmed captures and of operations.

**How it showed.** An abort deleted a capture that a stop had just called complete. On PostgreSQL, racing stops failed with "was written before with other bytes".

**Cause.** An abort read that there was no verdict, and deleted later. It took a verdict that it could not read for none. A PostgreSQL stop saved each stage with a plain write, believed a single copy, and deleted the raw streams under the other stops.

**Fix.** An abort proposes a verdict of its own in the agreement on the manifest, and deletes only if that wins. The next command clears up after one that was killed in between. It keeps a capture whose verdict it cannot read.
It still ends the recording first, since that must work without recorders, so it also deletes a capture to which a racing stop gave the gap that this made.
On full recorders, where no verdict can be written, it deletes without one. The first version could not, and so could not free the disks.

Each stage of a PostgreSQL stop, and the seal of its row changes, goes through the same agreement (`OffLoop.once`), and a value that is found is written again to have two copies. A stop that fails, or is about to save, takes the closing of one that has won.

**Cost.** About five more small writes for each stage, and for an abort. Racing stops each do the whole work.

**Tests.** `capture/abort-deletes-a-stopped-capture`, `capture/racing-stops-fail`, `capture/racing-stops-with-row-changes`, and four in `CapturesTest`.
