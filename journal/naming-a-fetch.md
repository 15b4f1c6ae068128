# Naming a FETCH by its query

## Problem

A statement's name leaves out the counters in cursors' names, so all of Django's `FETCH`es had one name. A user who accepted a shuffled query also accepted a sorted one that had lost
all 30 of its rows, and the run was `consistent` (`judging/accepted-fetch-hides-a-change`). A cursor's work is done in its `FETCH`, so `compare` pooled all such queries and missed a lost index
(`reports/slow-query-behind-a-cursor`). `MOVE`, routines' cursors and an `EXECUTE` of a name that is prepared again had the same fault.

## Options

None was measured: the others fail on inspection.

| Option | Why not |
|---|---|
| Keep the counters in the name | Every request gets a name of its own, and a name that is used again still hides. |
| The agent follows each session's `DECLARE`s | It would also mend old captures. But an agent begins a lane anew at its mark or at a cut, and a report looks up single requests. Each would name a held cursor otherwise. |
| Put the query into the step's directions | Those are bytes on each request, which only the back end reads. |
| Add the query to the text, as a comment | Every reader of a text would have to strip it, and a client could write one. |
| **A statement has an origin, which the stop sets** | Chosen. It is stored once a block or page, and every name, timing and list uses `Statement.label`. |

A routine's cursor has the statement that returned it as its origin, with its place among the first 16: a routine's cursors are other queries each, and a cursor for every row is one query.
A cursor that nothing returned gets the session's last call of code. That can be the wrong call, if two calls open one each before either is fetched. The cursors' own names then still tell them apart, unless those differ only in a counter.

## Accept files that users have

A bare `FETCH`'s name no longer matches in a new capture. To honour it would keep the bug for just those users who met it. To honour it where a capture has one query behind it fails too:
the user may have reviewed another query, in another capture. So such a run is `inconclusive` once, and lists the new names. All other names are unchanged, and old captures keep theirs.

## Left

The work of a cursor `WITH HOLD` in a transaction block is done by its `COMMIT`, and is timed there. `WHERE CURRENT OF` is named by its own table and columns.

Tests: the two cases above, `judging/fetches-are-named-by-their-queries` and `StatementNameTest`.
