# An upgraded store crashed on its log

**Found by** an independent model-run test of the store.

**How it showed.** After a `restore` by release f1a6460 or 69c59b6, today's store nodes crashed at every start.

**Cause.** Version 1's record of a load was read as today's, which also ends every earlier snapshot. The old log then moved the horizon
to a place before that, and `SchemaChanges` had nothing there.

**Fix.** The old record is `LoadedPage`, and is applied as those releases applied it. It costs nothing.

**Tests.** `store/upgraded-store-crashes-on-its-log`, `store/logs-of-earlier-releases-open` and `RecordsTest`.
