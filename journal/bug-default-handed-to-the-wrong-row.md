# A random default went to the wrong row

**Found by** an independent model-run test of the core.

**How it showed.** Each of these gave `regressions` on an unchanged server:

- Without row changes, a `COPY` gave its own keys, not ascending, to a table with a serial key and a random default.
- Without row changes, a key came again: after `RESTART IDENTITY`, or a rollback to a savepoint.
- On PostgreSQL 18, a `COPY` with `ON_ERROR` skipped a line, or `RETURNING` showed `old.token` first.

**Cause.** Each source of a default's values trusted something that it had not checked. The last rows were sorted by a serial that the client had given. A drawn key was taken to name one row for good.
A `COPY` was taken to store every line, and a result's column to show the new row.

**Fix.** A serial orders rows only if the transaction drew it, from a rising sequence. A drawn key may recur if the capture has a `RESTART` or a `setval`, or gives that key itself, and no key that may recur counts for an insert that was rolled back to a savepoint. A first fix gave up on the whole transaction, which an independent model-run test found too wide.
`ON_ERROR` may drop rows. A column that names `old` is not read. Where no other source has the value, the write is in doubt.
It also found that any `setval` then lost the defaults of every serial table with a delete. A last row that the inserter itself wrote now counts anyway (`replay/setval-elsewhere-loses-a-default`).

**Cost.** Without row changes, in a capture that sets any sequence, a random default is in doubt if its row is later updated and its table has deletes. A `COPY` of several rows with their own serial keys and a random default is now in doubt even if the keys ascend, as it is for any other key.

**Tests.** `replay/random-defaults-swapped`, `keys-recur-beside-random-defaults.sql`, `replay/copy-on-error-shifts-defaults` and `replay/returning-old-gives-the-default`.
