# A spare sequence value changed how an insert failed

**Found by** an independent model-run test of capture and replay on PostgreSQL.

**How it showed.** `regressions` on an unchanged server, in three ways.

| Production | The replay |
|---|---|
| An insert met a duplicate key, since its sequence was behind the table. | It succeeded. |
| An insert met a duplicate of another column. Its number was `'A' \|\| nextval(…)` in a `varchar(8)`. | It failed with 22001. Eleven such forms showed. |
| A client reserved keys with `setval(s, nextval(s) + 9)`. | The ninth call used the sequence up, and other sessions' inserts failed. |

**Cause.** No probe can ask what a failed statement drew, so a replay gives it a spare value from the sequence's far end. That was taken to be harmless unless a `CHECK` or a partition's bounds named the column.
`setval` stored such a value.

**Fix.** `Spares` now turns the question round, and calls a spare value harmless only if it goes straight into an `integer`, `bigint` or `text` column that no check, foreign key, generated column or trigger reads.
Otherwise the statement is in doubt, whether it failed or not, and so is one that failed on a unique index which holds that column. A duplicate of another column, the common case, stays exact.
For that the catalog now has each index's columns. A statement that calls `setval` keeps what it draws on the test server, which the directions say with `=`. Both raise PostgreSQL captures to version 6.

**A first try was too wide.** It doubted every failed insert whose trigger reads the key, and `raised-changed.sql` then missed a changed `RAISE 'order % is too big'`. So an error that code raised stays exact
unless the triggers also set a column. That leaves open a trigger that raises only for some keys: `judging/trigger-refuses-one-drawn-key`.

An independent model-run test of this fix found it still too wide: an audit trigger, or a domain on any column, turned a loosened check from a regression into a doubt.
`AFTER` triggers no longer count for a row that a constraint rejected, and the catalog says which columns have a domain's check. `judging/audit-trigger-hides-a-loosened-check` shows it.

**Not taken.** The error's detail has the duplicate key, but it is translated, and hidden from users without rights on the column. Telling the primary key by its name fails for ORMs that choose their own.
A spare value near the sequence's position would fit every type, but may be one that another session's row gets.

**Cost.** Such a failed insert is still matched if it fails alike. If it does not, it is undecidable, and no longer a mismatch, unless its constraint is gone.

**Tests.** `judging/sequence-behind-its-table-is-a-regression`, `failed-insert-overflows-with-a-spare-number` and `reserved-block-uses-up-the-sequence`. The script `spare-value-fails-otherwise.sql`
had 8 mismatches before the fix, and `spare-value-leaves-other-keys-exact.sql` holds the common case.
