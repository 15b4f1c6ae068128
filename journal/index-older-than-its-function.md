# An index that is older than its function

Found by an independent model-run search for false mismatches.

**How it showed.** A function was replaced after an index on it was built. Production answered from the old entries, a restore built new ones, and an unchanged server gave `regressions`.

**Cause.** No dump has an index's entries, and nothing noted that they may be outdated.

**Fix.** The start lists such an index among what no restore can copy, and follows the functions that the index's own call. A difference then makes the run `inconclusive` and names both,
until one replay has had no mismatch. That clears a function that was replaced with the same code.

The age of the function's `pg_proc` row lost: a `GRANT` renews it, and every `pg_restore` grants after it builds. Its row in `pg_depend` is written only by a new definition.
Checking the entries lost too, since that would run a user's code on production.

**Tests.** `restore/index-built-by-an-older-function` and `index-older-than-a-grant`.
