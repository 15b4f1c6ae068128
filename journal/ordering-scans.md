# How scans are ordered

A range read conflicts with every commit inside it, and those commits must not wait for each other because of it. A tenth
of the reference workloads' reads are ranges of 10 keys. All three options were built, and planned on the same captures.

| A range of 10 keys is | Commit | hot-table, 3M: edges | critical path | hot-row, 10M: edges | critical path |
|---|---|---|---|---|---|
| its rows | kept | 4,722,655 | **55,663** | 12,439,492 | **95,622** |
| two or three cells of 8 keys | 4df1ffe | 3,886,890 | 59,816 | 11,606,119 | 100,585 |
| a scan of its table | e5a2d15 | 3,914,858 | 125,947 | 12,140,511 | 193,221 |
| for comparison, `--objects table` | | 3,831,419 | 315,550 | 12,416,018 | 596,225 |
| `--objects database` | | 1,710,285 | 508,290 | 5,638,015 | 1,608,738 |

Cells save 7 to 18% of the edges and cost 5 to 7% of the critical path. Their joins are also hops that this count leaves
out. The critical path bounds a replay and the edges do not, so ranges of up to 32 keys are rows. Wider ranges are cells,
or one range could cost any amount of memory. One scan object for each table doubles the path.

Two choices were made without measuring. A wide range is rounded out to at most nine cells of one size, because an exact
cover would make each commit touch every level below. A join is made only after more than three sessions.
