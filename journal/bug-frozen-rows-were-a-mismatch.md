# A bypassing COPY FREEZE gave a mismatch

**Found by** an independent model-run test of everyday events. A `REPEATABLE READ` report that was open beside a reload saw the frozen rows, and its replay did not.

**Cause.** A replay applies them as plain inserts. The capture had a doubt for every later request, and yet the read was listed as a mismatch.

**Fix.** `FrozenRows` puts just those reads in doubt: of a table that a bypass commit made or emptied and then filled, by a transaction that was open before.
That needs no WAL, so the decoding of frozen inserts and the wide doubt are deleted. Such a read is undecidable if it differs. To repeat it would take a `COPY FREEZE` in the replay, which was not built.

**Cost.** Such a read is in doubt also if the job did not freeze.

**Tests.** `events/direct-reload-with-freeze-is-a-regression` and `direct-reload-with-freeze-hides-no-change`.
