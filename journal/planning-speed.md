# Making the planner faster without changing a byte

The first release planned at 2.8 µs a request on one core, and its profile was called flat. One rule shaped this work: the plan keeps
the release's bytes. So stored plans stay valid and can be repaired, and every timed run is checked by one digest against the old planner.

## What the profile hid

The profile was flat by method, but most of the top lines were the same thing: a cache miss. A chunk's object memo was 60 MB, a part's pair
memos 12 MB, and the layout sorted edges into 21 MB of arrays. Thirty-two tasks share one 32 MB cache. The rest was moving bytes: 260 for each
request, each of which costs about 2 ns over a planner's loop, a recorder's loop and its disk thread.

## What was changed

Worker time is for hot-row, on a shared machine unless it says otherwise.

| Change | Why | Result |
|---|---|---|
| The scan files a chunk's accesses under 1,024 groups of objects, and scans each with one small memo. | Objects are independent, and a group is about 1,600 accesses. | With the next three, 35 s of workers became 23 s for 18 million requests. |
| The chunk's own pair filter is gone. | It needs ID order across objects, and took 5.5% of the samples. The merge by session is exact anyway. | Few sessions now leave more edges for that merge, so its memory is estimated for each part. |
| The merge by session takes one lane at a time. | A lane's pair memos are under 1 MB. | |
| That merge writes predecessors as pages hold them. | The layout copies them to page and graph, with no sort and no decoding. | |
| The merge by object takes one group at a time. | At 18 million its memo had seemed small enough. At 180 million its lists of readers were not. | That stage of hot-table went from 10.7 s to 2.7 s. |
| The critical path decodes ahead of its serial pass. | See [critical-path.md](critical-path.md). | |
| The class cache holds the profiles of a small plan. | New planners ran profiling code on all threads, with shared counters. | With a synthetic rehearsal, 47 and 41 s of workers became 33 and 35 s on new nodes at 18 million. The real one adds about 4 s to a build. |
| Huge pages for planners. | Fewer page faults and TLB misses. | 8-core VM, 45 million: 16.8, 17.4 and 19.5 s with them, and 19.1, 19.3 and 21.5 s without. Two runs of the first set and one of the second had larger G1 regions. That is weak evidence. |
| Three tasks of a planner read at a time, and three store. | At 90 million on 32 quiet cores only 15 were busy, and no loop more than half. Tasks that share a loop equally stay in step: all fetch, all compute, all store. | Not timed apart from the next. With both, 17 to 18 cores are busy, and the time against the release went from 0.74 to 0.57, on another workload. |
| Planners fetch only the start of a block. | Ordering needs a quarter of a block, and the layout two thirds. The recorder still verifies all of it. | About 30 bytes a request fewer, by calculation. Ordering on 2 cores went from 41.5 to 37 and 38 s. |
| A recorder's young generation is an eighth of its heap. | The three held 4.2 to 4.6 GiB of garbage, and the total was up to 15.3 GiB. | 2.7 to 2.9 GiB. |

## Old against new

Thirty-two idle cores and new nodes, in turn. Every run of a capture gave one digest.

| | The release, f1a6460 | New |
|---|---|---|
| hot-row, 90 million, before the last three changes | 26.2, 24.2 and 26.7 s | 18.7, 20.7 and 19.3 s |
| hot-write, 72 million, at 9b50b0e | 27.1, 24.0 and 20.8 s | 13.3, 13.7 and 13.8 s |
| Its processor time | 398, 362 and 331 s | 240, 240 and 234 s |
| The same on one core | | 163.6 s |

The last of those spent 2.7 s ordering, 2.2 s scanning, 0.8 and 1.6 s in the merges, 5.3 s in the layout and 1.2 s outside the stages. The same work
takes 157 processor seconds on one core and 240 on 32, and only 17 or 18 cores are busy: those two set the ratio of 11.9.

Other shapes, on new nodes of an 8-core VM, one run each, with equal digests. These runs are so short that compiling is much of them.

| Seconds | The release | New |
|---|---|---|
| hot-row, 45 million | 28.6 | 19.9 |
| session-churn with 60,000 sessions, 18 million | 13.2 | 13.3 |
| hot-write with 8 sessions, 18 million | 10.1 | 9.3 |
| scan-heavy, 4 million | 8.6 | 7.9 |
| long-transactions, 4 million | 5.0 | 4.3 |
| big-rows, 300,000 | 2.7 | 2.6 |

On 2 cores, with the recorders across a network, hot-row at 180 million took 290 s before and 236 s after. With a recorder killed during the layout
it took 254 s, and gave the same digest.

The backward scans, on one core of the 8-core VM, took 72, 142, 364 and 595 s for the first 320, 453, 640 and 756 thousand requests. The planner took
0.26, 0.39, 0.59 and 0.64 s from blocks to pages, as one chunk and with no recorders. It is 200 times faster from about 300,000 requests on.

## Why three times the time to read is out of reach

Reading and decoding 90 million requests takes 2.4 s once warm, and about 0.35 µs of processor time each on 8 cores. The layout alone takes 0.4 µs in its
workers, before any byte is moved, and the whole plan 1.8 µs or more. The next steps would be a plan that does not hold the graph twice, in pages and in `graph`
blobs, and a survey kept in the capture's seals, which would let one task order and scan. Both change stored formats.

## What was not kept

| Tried | Result |
|---|---|
| Varints without a loop, by `Long.expand` and `Long.compress` | 946 and 993 ns a request, against 951 and 1,128 at the same time without. No gain that could be told from noise. |
| The parallel collector for planners | 18.6 s against 16.8 and 17.4 s, with twice the collector's time and 1.5 GiB more. |
| G1 regions of 16 MiB | No difference. |

These were argued and not built.

- **One copy of intermediates** would save 14% of the bytes and half the temporary disk. But a recorder that is slow for 100 ms would make
  its blobs look lost, and every task has blobs on every recorder.
- **Scanning with the chunk's own survey, in the ordering task,** saves a stage if every chunk sees every kind of touch. The reference
  workloads do. A real one with a rarely written table or an hourly report would scan nearly every chunk twice.
- **Pages that name statements and do not repeat them** would save about a tenth of the workers' time. It changes the plan's bytes, and pages would no
  longer decode alone.
