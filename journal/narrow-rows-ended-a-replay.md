# Narrow rows, or a capture without sizes, ended a replay

Found by independent model-run tests of the replay's core. Both runs ended as inconclusive, with "snapshot too old": a small transaction took its snapshot long before its turn.

| Case, in `replay-core` | Cause | Fix |
|---|---|---|
| `narrow-rows-end-the-replay` | A stretch was measured by its row changes, where a deletion takes 10 bytes. The sequencer keeps 88 for it. | Two stretches run together only if they would fit at nine times their size. A block of row changes ends at 16,384 rows. |
| `old-capture-without-sizes` | An earlier release noted no sizes once it had given row changes up, so nothing was held back. | Each block of requests counts as 8 MiB of writes. It spans at most one second of one gateway, so the replay stays near production's order in time. |

Counting rows in the index of row changes would be exact. It was rejected, since it needs a new format and does nothing for released captures.

The second rule is an estimate. One second of production that rewrote more stored rows than the test store keeps for old snapshots can still end such a first replay as inconclusive.

**Cost.** Not timed. Stretches are half as long, and large commits more often run one at a time, a heartbeat apart. The first replay of a capture without sizes waits for a heartbeat after each block or two.
