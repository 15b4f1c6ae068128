# A table with two million written rows gave no generated values

**Found by** a model's reading of the limits. Without row changes, one insert with a random default into such a table made the run `inconclusive`.

**Cause.** The stop sorted and indexed a table's written rows on the heap, and so capped them.

**Fix.** They stream into mapped temporary files, and only one transaction's are sorted, when they are asked for. The cap is 200 million, and 2 million for one transaction's rows or with row changes.

**Cost.** Without row changes, a stop copies more rows from production, for longer. That was not measured. The temporary files are larger.

**Test.** `ordering/generated-value-among-millions-of-rows`.

**A fault of that fix.** CI found that `capture/generated-keys-fill-the-stops-heap` ran out of memory. Each table now had four structures that stay on the heap up to 4 MiB. They move to a file at 256 KiB instead.
