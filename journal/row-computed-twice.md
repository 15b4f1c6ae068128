# A row that the server computed twice

Found by an independent model-run test of the narrower doubts, as a doubled notice. Doubled draws and writes were found by trying other inputs of the kind.

**How it showed.** `UPDATE … SET edition = nextval(…) WHERE id = 1` waited for another session's change to its row. An unchanged server gave `regressions`.

**Cause.** Under READ COMMITTED the server computes a row, locks it, and computes it again if it has changed. A replay has no wait, and so draws, writes or raises once.

**Fix.** The analysis notes what runs before the lock: conditions, assignments, defaults, checks, and a locking query's select list. If that draws or writes, and a commit changed
the row while the statement ran, the statement is in doubt, and row changes mend it. If it only raises notices, only those are. Triggers and `RETURNING` run once, and are judged as before.

**Cost.** The stop follows such a write from its start to its end, even outside a block. Without row changes it taints what it wrote.

**Tests.** `replay/waiting-update-raises-a-notice-twice`, `waiting-update-runs-its-code-twice` and `waiting-update-is-mended`.

## Commits to other rows

**How it showed.** Unless the primary key named its row, a commit to any row of the table put such an update in doubt, and its taint hid a changed function.
A case for this was once withdrawn, because its control failed too.

**Why the control failed.** Its column had the name of its sequence. The gateway took `SET edition = nextval('edition')` for a read of the sequence, and probed no draw.
So all 1,200 such updates stored an unrecorded value, whatever their keys. A name that `SET` assigns is now known to be a column.

**Fix.** Two proofs that no row was computed twice:

- The first writer of a row after a statement's snapshot finds the version that the statement saw. So if the two ask for different values of any column, they had different rows.
  That needs no unique index, and holds if the column is updated. An insert is never such a writer.
- An update that assigns a `nextval` draws each time it computes a row. If it drew as often as it changed rows, it computed none twice.

With both proofs and the name still mistaken, 6 of the case's 18 wrong results were mismatches. Now all are, and the unchanged server is `consistent`.

**Left in doubt.** An update that calls code which writes, beside a commit that chose its rows by another column. Only the rows' values could tell, and row changes mend it.

**Test.** `ordering/updates-of-other-rows-hide-a-change`.
