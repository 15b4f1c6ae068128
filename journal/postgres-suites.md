# PostgreSQL's own suites

PostgreSQL's regression and isolation suites hold more odd SQL, and more odd orders of locks, than any test of ours. Replayed on an unchanged
server, each mismatch is Reprise's fault. They were run by hand, and the project has none of their text.

Each file or spec of `REL_15_STABLE` was one capture through one gateway, from 15.20 to 15.20. Its database had been prepared by the files that it depends on.

## Result

At commit 8038d63, with a flat-out replay:

| | Regression files | Isolation specs |
|---|---|---|
| All | 219 | 118 |
| Mismatch, crash or hang | 0 | 0 |
| `consistent` | 108 | 33 |
| `inconclusive`: undecidable requests | 91 | 80 |
| `inconclusive`: a write past the gateways cannot be ruled out | 14 | 1 |
| `inconclusive`: only tainted tables differ | 4 | 0 |
| Gap: two-phase commit | 1 | 3 |
| Gap: a fast-path call | 1 | 0 |
| Gap: a procedure that commits | 0 | 1 |
| Requests, and how many were undecidable | 61,772 and 6,534 | 26,578 and 1,525 |

A run that restores the base itself lets doubts excuse more. So a slightly earlier build was also replayed paced, with `--no-restore`, and gave the same verdict counts.
`collate.linux.utf8` skipped itself for want of locales.

## What the suites found

No regression file failed. Four specs had mismatches, and three hung.

| Kind | Specs | Rule now |
|---|---|---|
| A recording gateway sent a query's first results at once. The client then blocked for the rest, which waited for its other session. | 3 | Replies to several statements are buffered as the server buffers them. |
| A cancelled concurrent detach had committed its first step. A failed concurrent index build does the same. | 2 | Such a failure puts everything in doubt, from its start. |
| A `regclass` was looked up before a lock wait, and its table was dropped during the wait. | 1 | A statement that reads the catalog across a change of schema may fail on any name. |
| A read waited while planning, and was bound again with its stale plan under a later snapshot. | 1 | The plan is checked after any Bind of over 1 ms, where it was 20 ms. The checksum includes the newest table. |

For the last, the threshold alone was my first guess. It gave the client the right rows and left the mismatch: an heir had come and left, so the checksum was back at its first value.

## Cutting the files

A whole file makes its own tables, so its base is nearly empty, and one early rule or role taints the rest. So each file was also cut at seven points. The first part ran
directly, and only the rest was captured. That found more than the whole files had:

| Kind | Rule now |
|---|---|
| `capture stop` crashed. The driver had prepared one `FETCH` text, and kept the columns of an earlier table. | Each table's cursor has its own name. |
| A `CHECK` turned away the spare value that stands for an unrecorded draw. | That write and its transaction are in doubt. So is one to a partitioned table, whatever its key is. |
| The spare sequence failed a read-only transaction that drew from a temporary one. | It keeps the fresh value. |
| An event trigger was made and dropped within the capture. | Making one taints every table. |
| `table_to_xmlschema` names the database. | All such functions read the server's state. |

## Wrong answers that were closed later

| Kind | Rule now | Not chosen |
|---|---|---|
| A statement named a subscription or a tablespace that no restore makes. | The error's source function tells it from others, in any locale. A lone read is undecidable, and anything else ends the run with the object's name. | Listing them with what a restore cannot copy. Every difference would then be `inconclusive` for any production that has a tablespace. |
| Code caught that error and took another branch. | The replay never sees the error, so the stop doubts a statement that reaches both an `EXCEPTION` clause and a word for such a look-up. | Searching for `subscription` too, which many schemas use for a table. |
| A client's `ANALYZE` of a temporary `ON COMMIT DELETE ROWS` table that had lost its heirs was a gap. It empties the table at its commit, under an exclusive lock, which marked it as a schema change. | Such a lock counts only if the commit invalidates a lasting table. The rest is judged like any other `ANALYZE`, which here gives a doubt. | Excusing every stray transaction beside a client's `ANALYZE`, which would hide a `GRANT`. |
| A stale plan was pinned after a wait of under 1 ms, or if an old table became an heir and left again. | The gateway records how many transactions ended between a query's first Bind and its last. The stop doubts what was planned before a `NO INHERIT` and ended after it. | Asking for the checksum before every second Bind. That costs production a round trip, and still misses the heir that came and left. |
| A write stored the `max`, `min` or `DISTINCT` of floats that held 0 and -0. | It is in doubt, as a read already was. The price is that a rollup of float maxima is tainted. | Looking for -0 in the base and at the stop. A value that came and went would be missed. |

I took the stale plan for a matter of one execution. The test showed that PostgreSQL keeps it: a prepared statement went on summing a table that had left its parent. So the session's later
runs of that text are in doubt too. A first version reacted to any statement about partitions or functions. That would have tainted every write that waited for a new partition, although those
commands invalidate the parent, and so the plan.

## Left open

All but the last came from cut files only.

- `capture start` waited with no limit behind a prepared transaction that holds an exclusive lock. [That is fixed](postgres-giving-way.md#waiting-for-others).
- Three bases do not survive a dump and restore: a language on PL/pgSQL's handler, a wrapper whose options its validator refuses, and text that is not valid UTF-8.
  The start refuses the first two, and the restore failed on the third. [Now the start refuses that too](postgres-restore.md#invalid-text).
- Clients' output differs from the suites' where it shows the probes or a portal, and where a rule made in the capture returns rows. One error of `ALTER SUBSCRIPTION` is worded otherwise.
  In two specs, notices sometimes came a step later.
