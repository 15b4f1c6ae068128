# `capture stop` on PostgreSQL would not have reached 180 million requests

Found by measuring the live heap of stops, after full collections. The loads had a commit for every third request, and a table with a `gen_random_uuid()` key.

| How it showed | Cause | Fix |
|---|---|---|
| With row changes, 3 million requests spent 150 s on one thread before ordering began. 180 million would have taken days. | `RowIndex` set its list's size for each transaction, which copies the list. | The list grows by appending. |
| Without them, the heap was 160 MB at 1.2 million requests and 620 MB at 12 million. | `Survivors` kept 500 bytes for each written row with a generated value, up to 1 GB a table. | Those rows lie in a mapped temporary file (`StoredRows`). Only the table that is being loaded is on the heap. |
| Statements with a trace ID in a comment were all kept. | Their texts were gathered in a set. | They are streamed. |

Afterwards 10 million requests with row changes took 100 s and 210 MB. The large capture without them was not stopped again.

The progress line also stayed at "digesting production's tables" through all of this.

A budget on the heap for the written rows was rejected. Which tables lost their values would have depended on the order of threads.

**Cost.** A temporary file of about 150 bytes a written row, which is unlinked at once. A statement that recurs is looked up once for each block, and not once in all.

**Left.** Each distinct text is parsed, at about 0.5 ms. An application whose every statement has a comment of its own makes a stop that much slower.

**Tests.** `RowIndexTest`, `StoredRowsTest` and `capture/generated-keys-fill-the-stops-heap`.
