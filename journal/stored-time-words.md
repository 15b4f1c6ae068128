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

**Copies.** `INSERT INTO kept TABLE scan` took the word to a column that was not followed (`judging/copied-time-word-is-cast`). To ask at each write whether its sources hold a word would search the base of nearly every table.
So a write only notes which text columns it read and which columns it changed, once for each text. A cast follows those notes back, and only the tables on that way are searched. The script `time-words-copied-twice` has a longer chain, and a cast that stays exact.

**Parts.** A word that is put together, as in `'no' || 'w'`, was first taken for a limit.

| Option | Why not |
|---|---|
| Doubt a cast of any text that a write computed | Loads trim and join dates all the time. |
| Match the literals against the words, with columns as wildcards | `day \|\| 'T' \|\| hour` matches `yesterday`, and `n \|\| 'day'` matches `today`. |
| Look at the row changes | Many captures have none, and a query that joins and casts leaves none. |
| **Follow the parts as the words are followed** | Chosen. |

The search of the base and of the arguments now also notes values that are a part of a word. A write notes the operands of its `||`, `concat` and `concat_ws`, and a cast asks whether they can spell a word in their order.
In `judging/time-words-from-parts` six casts are in doubt, and a change to a query on joined dates is still a mismatch.
Still open: any other function, as in `left('nowhere', 3)` (`judging/time-word-from-a-function-is-cast`), and parts that pass through a variable, a subquery or a `COPY`.

**Tests.** `judging/stored-now-is-cast` and `stored-time-words-are-cast`.
