# Fitting a long capture on a recorder

## Problem

After 20 million requests a recorder held 1.5 GiB of raw streams, 1.3 of the capture, 0.8 of its plan and 0.3 of a run. That is 209 bytes a request. For 180 million in 20 GiB, 110 must do.

## When to free

Raw streams cannot be replaced. They let a capture be ordered anew without its row changes, and let a salvage bridge a gap. A checkpoint can do neither.

| Option | Result |
|---|---|
| Behind every checkpoint | A lost slot would be a gap, and a killed gateway would end the salvage, even with terabytes free. It is the option `--free-raw`. |
| Past a fixed size | The same, for exactly the captures that are dearest to repeat. |
| **Once a recorder's free space is under twice the raw streams** | Chosen. Soon after that the orderer would have waited for room, and a salvage's copies would not have fitted. On 24 GiB it is at about 80 million requests. |

Recorders delete only folders. Deleting keys would have changed their log, their repair and their files, so the client maps block numbers to subfolders instead. It looks in the old place too.
A deleted folder's name is kept for good, so a stretch has 128 blocks. The first ones have 16: with 64, two minutes of a light load freed nothing.

## Who still reads an old block

| Reader | Now |
|---|---|
| A new orderer | Its checkpoint. Freeing follows the older of two. |
| The stop, for failures at the window's edges | It passes over freed blocks, which can only add a warning of a failed write. |
| The stop, for the clock of a stream that has ended | The last block stays. This was found by reading, after the first version. |
| A stop of another build | It would have made a gap for good. It now fails, and asks for the right build. |
| A salvage | It ends at the last published seam. |

A checkpoint holds its capture's folder, and which index parts belong to it is not listed anywhere. So a salvage does not copy first. It orders under the old name, through a vault that redirects writes, and copies what is then lacking.
One run: `orders`, 186,230 requests, 14 stretches freed, a gateway killed. The salvage took 9 s, ended 2 ms before the gap, and replayed as `consistent` after the old capture was deleted.

We did not repair the streams behind the seam, to bridge the gap. A checkpoint has already taken the first statements of transactions that the gap cuts, and a repair must drop those.

## Where the other bytes go

One capture of `orders`: 324,000 requests, 400 sessions, segments of 25 s. Figures are bytes a request on one recorder. A plan is on two of three.

| | Before | After | What it is |
|---|---|---|---|
| Raw streams | 69 | freed | |
| Blocks | 50.4 | 47.7 | statements 11.3, result samples 10.7, arguments and directions 10.2, stamps 7.7, digests 4.3 |
| Row changes and indexes | 9.0 | 9.0 | |
| Plan's pages | 30.0 | not measured | statements 11.7, steps 18.2 |
| Plan's graph and commits | 12.1 | not measured | statements' texts 5.9 |
| A run's checkpoints | 51 KB each, two a second | 4.5 KB | JSON that was not compressed |

Nearly half of the requests have a text of their own, by a tracing comment, and three places stored it. Blocks and pages now sort their statements, which made a block's a quarter smaller with no new format.
The graph drops those comments. Zstandard's level 6 would save 3.7 more in the blocks, for 2.3 µs a request in the orderer, and was not taken.

The figures after are from compressing that capture's sections again. A later capture of 125,000 requests from 60 clients took 79 bytes a request with its plan, by `bench/postgres-ends`. More sessions make smaller pages, and cost more.

## Open

- Withdrawn blocks stay until the capture is deleted. They lie in its own folder, and the next generation may share them.
- Once blocks are freed, a salvage bridges no gap. What came after it stays on the recorders, unused.

## A plan that the last release had begun

Sorting a page's statements changed its bytes, and the folder of a live plan did not name its layout. So this build could not plan a capture that 531c9353 had planned while it recorded: the recorders refused other bytes under the same keys.
`StoredPostgresCaptureIT` found it. The folder now names the layout, as other builds' do.
