# A COPY's rows are not logged in the order of their values

Found by the model-run promise check, as 22 mismatches on an unchanged server.

**Cause.** A replay hands out generated values in the order of the row changes. But a `COPY` computes its defaults row by row, and writes the rows partition by partition.

**Fix.** Where a `COPY` may have written to several partitions, its draws are sorted in their sequence's direction. They are then turned to end at the last value that the probe saw, in case the sequence cycled.
Other defaults, such as a random UUID, have no order of their own, so they count as unrecorded.

Matching each row change to its line of the `COPY` would recover those too. It was not built, since it needs each value's text in the server's own spelling.

**Tests.** `row-changes/copy-into-partitions-draws-keys` and `copy-into-partitions-makes-uuids`.
