# An insert overwrote its transaction's earlier row

**Found by** an independent model-run test of the store's fixes. The fix for [leaked counters](bug-restarted-sequences-leak.md) had caused it.

**How it showed.** A table with no primary key was dropped and made again twice, beside open readers. One transaction then inserted two rows, and only the second was kept.

**Cause.** A dropped table's counter of row IDs was forgotten if it still had its value from the drop. But forgetting the first drop reset it, the live table drew it up to that value again, and forgetting the second drop reset it once more.

**Fix.** `Counters` notes that the counter has been unused since a drop. Any draw or definition removes the note, so values are no longer compared.

**Cost.** None.

**Tests.** `store/remade-table-reuses-row-ids`, `ForgottenCountersTest`.
