# `check` missed that a pooler passes no row changes

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** With a pooler as production's URL and `wal_level = logical`, `check` found no problem, and the start recorded no row changes.

**Cause.** It looked only at settings and rights.

**Fix.** It names the pooler.

**Cost.** None.

**Tests.** `operations/check-misses-that-a-pooler-passes-no-row-changes`.
