# A replay on the store overflowed what production had served

Found by independent model-run tests of the replay's core and of the store. Each limit counted requests, rows or pages, and not bytes.

| How it showed | Cause | Fix |
|---|---|---|
| "Snapshot too old" after a quiet time; batch jobs that all ran at once | The run-ahead was estimated from the writes so far | The index of row changes tells what production wrote next. The coordinator lets two stretches of it run at most (`WriteHorizon`). A gateway that gives up its row changes still notes their sizes. |
| Loads into an emptied or keyless table filled the sequencer | A transaction waited only before a read | It waits before such writes too. |
| A slice killed the sequencer | Each of 12 loops kept 32 ranges of 8,192 requests' rows | One `CommittedRows` for the gate, which keeps the stretches that run. |
| A slice killed the recorders | They took on every read at once | Reads wait while an eighth of the heap is in unread answers (`LargeAnswers`). Planners do the same. |
| Taking a tail back killed a store node | Its rows went in one commit | A tail of over 1/64 of the heap, or 64 MiB, is not taken back, and the next slice restores. |
| A cut of a store that was two thirds full was refused | New rows were loaded before old ones were deleted | A first pass deletes every changed row. |
| 400 uploads of 1 MB killed the sequencer, or an agent | Each lane held its first pages, whatever they weighed | Pages are weighed against one budget. A large one waits until there is room or it holds the earliest request. A large step begins a page. |

## How to know that a snapshot is too early

| Option | Outcome |
|---|---|
| Take the snapshot again | Not built. Later commits wait only for its first taking, so they may have run. |
| Start over with less run-ahead | Not built. Each sudden batch would cost the whole run so far. |
| Open no transaction before its commit could run | Not built. Transactions that overlap would run one step at a time. |
| Read the sizes from the index of row changes | Chosen. Released captures have it, and a capture that writes little is not held back. |

The first version of the second pass at a cut sent no deletions. Blocks overlap, so a later round can bring a row's last version, and `RandomHistoriesTest` found such a row left over.

**Cost.** None of this was timed. A replay reads the capture's seals at its start, and the keys of a few blocks for each stretch. Large commits run one at a time, a heartbeat apart.
Reaching a cut reads the row changes twice. A large page may be fetched twice. Plans of captures with large requests have more pages and another digest.

**Tests.** In `replay-core`: `batch-after-a-quiet-time-ends-the-replay`, `batch-without-row-changes`, `batch-jobs-run-at-once`, `reloads-run-at-once`, `undone-loads-run-at-once`,
`sliced-replay-kills-the-recorders`, `rewinding-a-tail-kills-the-test-store`, `cut-adds-rows-before-it-deletes`, `later-uploads-fill-the-test-store` and `pooled-uploads-fill-an-agent`.
Also `slices/sliced-replay-kills-the-test-store` and `PausedCallerTest`.
