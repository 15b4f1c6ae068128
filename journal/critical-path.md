# An exact critical path in flat memory

The first release kept the depths of the last 2^24 requests, and passed over an edge from further back. So `critical_path` was a lower
bound for a larger capture, with nothing to say when it was too low. It is too low when a long chain ends, 17 million requests pass,
and another long chain starts from what the first one wrote: two batch jobs, for example.

| Option | Memory | Why, or why not |
|---|---|---|
| Keep every depth | 4 bytes a request: 720 MB at full size | Not flat. |
| Go backward, and hold each edge until its source's chunk | Every edge that crosses the present cut | Cold rows make that tens of millions, by estimate. Pruning them costs a hash probe an edge. |
| Spill old depths to the recorders | Flat | Reads in the middle of a serial pass, and one more blob that can be lost. |
| **Bound the old depths, and prove the bound** | 64 MB, and 720 MB only if the proof fails | Built. The others were only argued. |

A forgotten request counts as the deepest of its 2^18 neighbours, which can only make depths too high. One bit in each depth says that
a real chain has that length, and a tie goes to the real one. If the longest depth has the bit, it is both an upper bound and a real
chain, so it is exact. If not, a second pass keeps every depth. The same bounds also spare the lookup, a cache miss, for any edge whose
segment is no deeper than its target already is.

The oracle's tests run it with segments of two requests, so that most edges come from forgotten ones.
