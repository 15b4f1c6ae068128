# A batch that named a row twice was a regression

**Found by** an independent model-run test of false regressions.

**How it showed.** `UPDATE … FROM (VALUES …)` with one key twice left the other value on a restore, which had another plan.

**Cause.** The analysis took it that a list's first row wins. Under a hash join on the list, the last does.

**Fix.** `Batch` checks each execution's keys, in `VALUES`, arrays or JSON. Where only the server can compare them, the row count must equal the list's length. Any other list is in doubt.

**Cost.** A batch in a routine that takes its arrays as parameters is in doubt, since no record has their values there.

**Tests.** `DoubtRulesIT`, and the scripts `rows-named-twice` and `rows-commute`.
