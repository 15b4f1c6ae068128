# A plain replay passed over an edited text search mapping

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After `restore` and `ALTER TEXT SEARCH CONFIGURATION … ALTER MAPPING`, a `replay` without `--no-restore` began from a new copy and said `consistent`. So it did after a `REVOKE` on a built-in function.

**Cause.** The check for a change by hand read only catalogs with OIDs, and only the users' own objects.

**Fix.** It also takes the fingerprint, which covers every catalog.

**Test.** `plain-replay-passes-over-a-change`.
