# Changed code made another table, and the run was `consistent`

**Found by** an independent model-run test of verdicts and reports.

**How it showed.** A changed routine made its table with another type, no key, no log and no row security.

**Cause.** A final state has rows and no definitions, and a schema change did not count as an unseen effect.

**Fix.** `DefiningCode` finds the statements that reach both changed code and a lasting schema change, event triggers included. Each such change is an untested part.
Comparing with the capture's last catalog would prove too little, since that lacks rights, persistence and `NOT NULL`, and versions print definitions differently.

**Left.** An upgrade alone does not count here, nor does a command whose text code reads from a row.

**Tests.** `code-defines-otherwise.sql`.
