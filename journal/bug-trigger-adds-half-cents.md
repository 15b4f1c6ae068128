# A trigger that added half cents was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** A trigger added 10.125 and -20 to a `numeric(12, 2)`. The total was -9.87 in one order of rows and -9.88 in the other.

**Cause.** Adding counted as commutative for any column that is no float. A half is rounded away from zero, and so by the sign of the total so far. The plus and minus of ranges, and of an `interval(0)`, do not commute either.

**Fix.** Adding commutes only for a listed type, and only if the sum's [scale](bug-coalesced-price-is-grouped.md) fits the column. A variable with no declared scale has that of the values that it is given. A routine that adds a parameter notes how many digits that may have, and each call is checked against it, so `credit(account, price)` stays exact.

**Tests.** The script `totals-that-round`, and `DoubtRulesIT`.
