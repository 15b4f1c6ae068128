# Searches through approximate indexes

## Problem

pgvector's HNSW index is a random graph, and a restore builds another. A filtered search returns as many rows as the graph offers, so an unchanged server gave `regressions`
(`judging/nearest-rows-by-hnsw`). A control did not help, since its graph is a third (`nearest-rows-with-a-control`). The judge held the row count under a `LIMIT` to be fixed, and its query for the candidates
went through the same index.

## Options

| Option | Why not |
|---|---|
| Turn index scans off for the candidates' query | The row count still differs, and nothing covers a search in a view, a routine or a write. |
| Replay without the index | Production's answers were approximate too, and the timings would mean nothing. |
| Doubt every read of such a table | Reads by key are most of an application. |
| List `hnsw` and `ivfflat` | The next extension gives false regressions again. |
| **Doubt a use of an operator that an unknown index method serves** | Chosen. |

The catalog lists those operators for each index whose method is neither the server's own nor `bloom`. A statement is in doubt if it uses one, and reads a column of that index.
No scan can serve a distance that is compared, computed with, or only shown in the client's select list, so those stay exact (`judging/only-approximate-searches-are-in-doubt`).
The doubt counts as nondeterminism, so a control convicts nobody by it.

## Left

A loss of recall shows only as undecidable requests. An index that is made and dropped within the capture is in neither catalog, and captures before version 8 list no operators.
