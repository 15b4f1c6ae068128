# The caller of a trusted function was masked

**Found by** an independent model-run test of recent fixes.

**How it showed.** With `--trust`, an unchanged server gave `regressions`.

**Cause.** The base masks what looks like a password in each caller of a routine that may reach outside. With `--trust` such a caller runs.

**Fix.** A mere caller keeps the constants that it stores in a column or compares with one.

**Left.** Its connection strings, and constants that it gives to a variable or argument named like a password, are still masked.

**Tests.** `security/caller-of-a-trusted-function-is-masked`.
