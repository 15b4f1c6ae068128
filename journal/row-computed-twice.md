# A row that the server computed twice

Found by an independent model-run test of the narrower doubts, as a doubled notice. Doubled draws and writes were found by trying other inputs of the kind.

**How it showed.** `UPDATE … SET edition = nextval(…) WHERE id = 1` waited for another session's change to its row. An unchanged server gave `regressions`.

**Cause.** Under READ COMMITTED the server computes a row, locks it, and computes it again if it has changed. A replay has no wait, and so draws, writes or raises once.

**Fix.** The analysis notes what runs before the lock: conditions, assignments, defaults, checks, and a locking query's select list. If that draws or writes, and a commit changed
the row while the statement ran, the statement is in doubt, and row changes mend it. If it only raises notices, only those are. Triggers and `RETURNING` run once, and are judged as before.

**Cost.** The stop follows such a write from its start to its end, even outside a block. Without row changes it taints what it wrote.

**Tests.** `replay/waiting-update-raises-a-notice-twice`, `waiting-update-runs-its-code-twice` and `waiting-update-is-mended`.
