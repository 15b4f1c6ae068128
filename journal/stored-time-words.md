# A stored `now` that a query casts to a time

Found by an independent model-run test of verdicts on PostgreSQL.

**How it showed.** `SELECT at::timestamptz FROM scan` met the text `now`, and an unchanged server gave `regressions`.

**Cause.** Only a statement's own strings were searched for such words.

**Fix.** The analysis notes which columns a statement may cast from text to a time: those in the operand, or all that it reads if the value comes through a view, a subquery or a routine.
The stop searches just those tables in the base, and follows the writes that may store such a word. Only a cast of a column that holds one is in doubt.

| Option | Why not |
|---|---|
| Doubt every such cast | Applications cast times out of JSON all day. |
| Ask production at the stop | It costs production a scan, and the row may be gone. |
| Ask the test server after a difference | A write's difference shows only in later requests. |

**Cost.** The stop reads each such table's base once, and each write's arguments once more. A JSON column counts as a whole, so a `"today"` under any key puts casts of its other keys in doubt.
A word that is computed, or copied from another column during the capture, is not followed.

**Tests.** `judging/stored-now-is-cast` and `stored-time-words-are-cast`.
