# Redundant edges: the literature, and a third class

## What could be opened

- The first part of the abstract of *DoppelGanger++: Towards Fast Dependency Graph Generation for Database Replay*
  (Proc. ACM Manag. Data, 2024, doi 10.1145/3639322), in its Crossref record. The paper itself was not opened. The
  abstract says that the earlier commercial method scans backward from each request and then runs a transitive reduction,
  that this is quadratic at worst, and that the paper defines four classes of graph and one stateful forward scan.
- MySQL's source documentation of `Writeset_trx_dependency_tracker`: a map from row hashes to transactions, with a
  maximum size.

The rest is recalled, and was checked only by our own oracle:

| Idea | What we took |
|---|---|
| Object transitivity: a longer path through requests on one object implies the edge. | Never make such an edge. We widened "last commit and reads since" to *phases*, so that scans fit the same memo. |
| Inter-session transitivity: another edge between the same sessions starts no earlier and ends no later. | A memo for each target session. It is sparse, as a dense table fails with a million sessions. |
| The paper merges neighbouring chunks level by level, on one machine. | Not taken: see [seams](planning-seams.md). |
| MySQL clears its map when it is full, which is safe. | The chunk's own pair memo is cleared at 16,384 pairs. The exact one comes later. |
| Netzer's tracing skips orderings that vector clocks imply. | Only in the baseline. A clock is 12 KB at 6,000 sessions. |

## How much is left

The baseline's full reduction gives the minimum. On the first 320,000 requests of hot-row, backward scans make 5,475,506
edges, the planner keeps 236,682, and the minimum is 129,863. So 45% of our edges are redundant, and the share grows with length.

## Tried: triangles

Drop u → v if another predecessor w of v has an edge from u, or from later in u's session (commit e52c1b3, removed after).

| Edges | Without | 1 chunk | 4 chunks | 200 chunks |
|---|---|---|---|---|
| hot-table, 3M requests | 4,722,655 | 4,694,752 | 4,697,055 | 4,709,496 |
| hot-write, 3M requests | 3,304,989 | 3,292,770 | 3,293,567 | 3,297,240 |

On hot-row (10M requests, 12 chunks) it took 12,439,492 edges to 12,045,941. That is 0.4 to 3.2% with default chunks, and the
edges then depend on the chunk count, because w must be in v's chunk. Making it exact needs another shuffle, by source.
Not kept. No pruning changed the critical path, as none can.
