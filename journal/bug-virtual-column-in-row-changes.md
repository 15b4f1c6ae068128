# A virtual column looked like a wrong value

`test_decoding` prints a virtual generated column as null. Writes and mending already left out every generated column. But the row that a direct delete removed, and the rows named for
a differing table, were read with all their columns and compared with that null.

Both now leave virtual columns out. Dropping them while decoding would need their names in the stored log, and would not help stored captures. Final digests still cover them.

Test: `row-changes/virtual-column-is-null-in-row-changes`.
