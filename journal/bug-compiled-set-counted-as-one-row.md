# A compiled set-returning function in VALUES counted as one row

**Found by** a model's reading of the code. `INSERT … VALUES (skeys(…)) ON CONFLICT DO NOTHING` proposed three rows and added one. The replay gave its random default to the first, which was dropped: a false regression.

**Cause.** Only a routine's text told whether it returns a set.

**Fix.** The catalog's `routine_types` says so. An immutable compiled function's rows have a fixed order, as a built-in's do.

**A wrong guess.** We expected lost keys from a serial column. Those were right, since a row whose draws do not number one takes its table.

**Cost.** None. **Test.** `compiled-set-in-values.sql`.
