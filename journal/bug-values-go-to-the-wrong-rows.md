# Handed-out values went to other rows, or to none

Found by independent model-run tests of clients' SQL. Each gave `regressions` on an unchanged server, since a value counted as known that the replay did not get.

| How it showed | Cause | Fix |
|---|---|---|
| An insert straight into a partition or heir got a fresh UUID. | Values were given under the root's name, and asked for under the partition's. | A stand-in asks under its root's. |
| A default that gave the empty string was made anew. | An empty last item looked like the list's end. | The list ends with a separator then. A value that holds a separator is not known. |
| An upsert in `WITH`, `EXECUTE` or a routine gave a skipped row's value to the next. So did `COPY … WHERE`. | Only a client's own plain upsert was known to drop rows. | One rule, `Insertion.mayDropRows`. |
| `VALUES (unnest(…)) ON CONFLICT DO NOTHING` did the same. | It counted as one row. | A list with such a call has no count. |
| `excluded.created` had the old row's time. | `RETURNING` shows the row that was updated. | That stands for the proposal only if the upsert copies it, or nothing reads it. |
| Two columns on one sequence took each other's values. | They were listed by column, and handed out by sequence. | The draws of all columns are merged and counted against the probe, or none is known. |
| A new table's domain default, or a default whose column was retyped, counted as handed out. | Only a default that a statement spelled out counted as new. | A table that the capture defines has stand-ins only where the start's catalog shows them. |

**Not chosen.** Counting at replay what a statement takes. A changed trigger takes other values too, so the count cannot tell a regression from a wrong list. The analysis proves the count, or the value is mended or in doubt.

**Cost.** Without row changes, an upsert that reads a made-up default through `excluded`, a `CHECK` or an early trigger is in doubt.

**Tests.** `replay/insert-into-a-partition-loses-its-default`, and the scripts `stand-ins-of-heirs`, `stand-ins-keep-their-types`, `stand-ins-beside-lost-rows` and `stand-ins-share-a-sequence`.
