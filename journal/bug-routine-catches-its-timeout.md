# Code that caught its own timeout was a regression

**Found by** a model's reading of the doubts. A script then showed it.

**How it showed.** A routine with `EXCEPTION WHEN query_canceled` met its client's `statement_timeout`, and returned `late`. A replay sets no timeout, so it returned `done`.

**Cause.** Only caught lock timeouts, deadlocks and conflicts were doubted.

**Fix.** Code with a handler that names a cancel is in doubt. `OTHERS` does not catch one, so ordinary handlers stay exact.
An independent model-run test of the fix found that it also doubted a handler that only raises the cancel again. One that ends with a bare `RAISE` and has no branch is now exact.

**Rejected.** Doubting only calls that lasted as long as their timeout. A cancel can come at any time, and `pg_cancel_backend` leaves no trace in a capture.

**Limit.** If the replayed call runs far past the timeout, the run ends as `inconclusive` and says so.

**Cost.** None for other code. **Test.** `routine-catches-its-timeout.sql`, which failed on 79ff76b.
