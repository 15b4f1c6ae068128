# An ANALYZE covered for a direct write to an unlogged table

**Found by** a review of [the changes that the log does not show](changes-that-the-log-does-not-show.md). The capture had no doubt, and an unchanged server had a regression.

**Cause.** Analyses in the log passed for autovacuum's if it had counted as many. It also counts those of empty tables, which write nothing.

**Fix.** None passes for autovacuum's if the server has counted a manual one in the window.

**Cost.** A database with an unlogged table gets a doubt if autovacuum and a client both analyse in a window.

**Test.** `capture/analyze-covers-an-unlogged-write`. Its first form passed without the fix, since autovacuum's truncation of the empty table gave a doubt by itself.
