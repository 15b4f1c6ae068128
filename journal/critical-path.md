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

## The serial pass

The pass cannot be split, so whatever it does for each request bounds planning on many cores. Times are for one thread of a shared machine.

| The serial pass gets | Its time a request | The command's peak memory at 180 million |
|---|---|---|
| Each chunk decoded into new arrays, as traces use them | not measured apart | 4.7 GiB. A young generation capped at 512 MiB made it 10.5 GiB, as the arrays were promoted. |
| The inflated bytes (commit 155a88b) | 73 to 91 ns: 13 s or more at full size | |
| **Six sets of arrays that are used again, with sessions already numbered** | 17 ns, after 45 ns in parallel | 2.7 GiB |

The oracle's tests run it with segments of two requests, so that most edges come from forgotten ones. For hot-row at full size the exact value is 1,712,740, which the old bound had also given.

## What the path is made of

On an ORM's SQL the path held 8 to 27% of all requests, and the number alone did not say which rule of the analysis to mend. The pass knows the longest chain only at its end, and forgets most of it on the way.

| Option | Cost at 180 million | Why, or why not |
|---|---|---|
| Keep each request's deepest predecessor, and walk back | 720 MB | Not flat. Only argued. |
| A second, backward pass | The serial pass again | It needs every depth too. Only argued. |
| Carry counts by statement along each chain | A map for each remembered request | Far too large. Only argued. |
| **Sample by depth, and link each sample to the last one on its chain** | At most 2 million links, and 128 MB of depths in place of 64 | Built. |

The link rides in the low bits of the depth, so taking the deeper of two chains also takes its link. Whether a request is sampled depends only on its depth, so every chain is sampled alike, and the
result is the same for any chunks. The rate falls as 2,048 over the depth, and the winner is thinned to the last rate at the end. Ranks come from multiples of the golden ratio, since every n-th step would follow a workload's own period.

- **Runs of 32.** An edge does not say which object made it, so both requests' touches are read from the capture. 2,000 lone steps would be spread over 2,000 stretches of blocks. 64 runs lie in about 64.
- **A tie goes to the session.** Otherwise an edge is blamed that lengthens nothing.
- **The narrowest conflict is named.** If a row and a whole table both order two requests, narrowing the table gains nothing.
- **Wrong first try:** the build looked the texts and objects up, and stored them. `DraftTest` refused that, since storing a plan must not read the capture again while a replay runs. It was also a second copy of
  statements' values. The plan now stores only IDs, and `plan` and the report look them up.
