# Chunks, seams and tasks

The edges must be the same for any chunk count, and the bytes the same for any workers and crashes. With rows as objects
many edges cross a seam, so the seams are a large part of the work and not a patch.

## Decisions

Only the chosen side of these was built. The reasons are arguments, not measurements.

- **Chunks are exact ranges of IDs.** Cutting at keys taken from the block index gives uneven chunks, and cannot cut a capture
  of one block into 200. The blocks' key ranges bound every request's rank, so a task reads the few blocks that can hold its
  range and counts. No pass over the capture is needed first.
- **A seam is the same scan again.** A chunk exports each object's first phases, which need edges, and its last ones, which
  are state. A task for a part of the objects feeds those to the same `ObjectMemo`. There is no second edge rule to get
  wrong. Merging neighbours level by level would move the far-reaching state up to eight times, and ends in one task.
- **The exact pair filter runs once, by target session.** An edge made at a seam can imply one made inside a chunk, so an
  in-chunk edge is final only against object transitivity.
- **The capture is read twice**, for stamps and then for calls. Keeping the calls as an intermediate would write two
  more copies of them.

## Measurements

These are of the first release. [planning-speed.md](planning-speed.md) has what came after.

hot-row, 18 million requests, 20 chunks, 23,679,434 edges. One planner, three recorders and the command were pinned to 8
cores of a shared 32-core machine whose load was 17 to 37, so wall times are noisy.

| Run | Wall | Planner CPU | Notes |
|---|---|---|---|
| 8 workers | 7.0 to 8.2 s | 36 to 39 s | recorders 5.5 s, the command 5 s |
| 1 worker | 32.5 s | 33.5 s | |
| 8 workers in a 1.5 GB heap | 9.7 s | 37.5 s | 1.8 GB resident |
| everything on 2 cores, 1 GB heaps, cold | 29.6 s | 35.9 s | 2.2 GB resident in planner and recorders |
| read and decode only | 2.9, 1.8, 1.2 s | | as the JVM warms, planning takes 2.5, 4.4 and 6.1 times as long |

An import of 6 million requests with 60,000 live sessions and 1,052,892 in all took 5.1 s. Blocks took 16.9 bytes a request,
samples aside, and a plan about 30 a copy. A page decodes at 160 ns a step. One trace takes 0.3 s, and a million 27 s in a
1 GB heap.

| One core, first N requests | Backward scans and reduction | Planner, blocks to pages | Ratio |
|---|---|---|---|
| 79,997 | 5.2 s | 0.078 s | 67 |
| 226,262 | 42.3 s | 0.176 s | 241 |
| 319,982 | 112.5 s | 0.253 s | 445 |

**Three times the time to read and decode is missed.** The profile is flat: layout 28% of samples, scan 26%, seams by session
10%, seams by object 7%, ordering 6%, and the rest the event loop, mostly waiting. The largest lines are hash probes and the 1,024
lanes' buffers, and Zstandard at about 9%. The next steps would be to probe the memos in batches, and to put the survey in the
block index so that ordering and scanning are one task.

| Tried | Result |
|---|---|
| Clearing the chunk's pair memo at 16,384 pairs | Planner CPU for 10M requests went from about 22 s to 20 s. Kept. |
| Transparent huge pages, and the parallel collector | 19 to 23 s against 22 to 24 s, within the noise. Not kept. |

## Bugs that tests found

- A power loss on the recorders left unsynced blobs listed but torn, so the final check passed and a plan was published with
  lost parts. A recorder now reads such blobs once before it lists them.
- One seed in 150 damaged one copy of a blob and cut the other recorder's power. The damaged copy was still listed, so the final check
  passed. It now has the recorders read every blob that fewer than two of them list.
- A command that was killed before any task had written left tasks running for a folder that the next command could not see.
  That folder was never deleted. A build now marks its folder first.
- A trace of a commit treated its changes as reads. An amendment is not ordered against row commits, so the trace named a commit
  with no path to it. It now looks for what conflicts with the stamp itself.
- Plans with other options were kept in case a run needed them, and a few experiments filled 9 GB. `plan` now deletes those
  that no run uses.

## On an idle machine

`bench/plan 18000000` at eb4d7f6, on 32 AMD EPYC cores. The first round of each `plan` row is on newly started nodes.

| Seconds | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| `plan`, 32 cores | 9.72 | 6.43 | 5.78 |
| `plan --workers 1`, the whole cluster on one core | 72.44 | 55.38 | 51.29 |
| Read and decode, and the plan that followed | 1.63, 6.00 | 1.06, 6.93 | 1.14, 6.42 |

The six `plan` commands gave one digest. Both targets are missed at this size: 32 cores are 8.6 times as fast as one, not 12, and
planning takes 5.6 times as long as reading, not 3. This capture has only 20 chunks, so it cannot give each core one.
