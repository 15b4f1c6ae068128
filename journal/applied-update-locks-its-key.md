# An applied update locks its row's key

Found by an independent model-run test of recording and replay.

**How it shows.** On a table with a `BEFORE UPDATE` trigger, an update that is applied as rows waits for a foreign key's check that it passed in production, and the run is inconclusive (55P03). It also fails such a check in an older `REPEATABLE READ` transaction with 40001, which is a false regression.

**Cause.** `reprise.make` and `set_columns` in replay/rows.sql assign every column, the key too. With a `BEFORE UPDATE` row trigger, even one that does not fire, PostgreSQL picks the lock from the assigned columns and not from their values, so it locks as `FOR UPDATE` does.

**Fix.** On a table with such a trigger, `reprise.make` leaves out the unique columns that keep their values. That costs one more read of the row.

**Test.** `src/test/cases/row-changes/applied-update-locks-its-key.sh`, `src/test/cases/row-changes/applied-update-waits-for-a-key-check.sh`.
