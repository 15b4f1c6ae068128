# Names of unnamed cursors

Found by an independent model-run test of clients. Each gave 34000 and `regressions` on an unchanged server.

| How it showed | Cause | Fix |
|---|---|---|
| A client passed a cursor's name as a parameter. | Names were replaced only in texts. | They are in arguments too. |
| The cursor's function named a column `column_options`. | That dropped the result's sample, as one that may show a password. | A sample with nothing but cursors' names is kept. |

A `FETCH` by a name that the sample lacks is undecidable.

**Tests.** `replay/cursor-name-is-a-parameter` and `censored-result-loses-a-cursors-name`.
