# One run on many test databases

## The problem

A slice can be replayed by itself ([slices.md](slices.md)). A hundred of them on sixteen machines must still be one run: every request
counted once, one report, and a command that can be killed. A machine that is lost or slow must cost little. The aim was 180 million
requests from seal to report in two minutes.

## Choices

These were decided by reasoning. Only the chosen one was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does code pick a test database? | A `Cluster` looks at one, and `nodes(role, TEST)` gives only its nodes. | A parameter in every call. It would have touched the store, the gate and the back ends. |
| What is a try at a slice? | A run of its own, under a key prefix in its parent's folder. The parent's ledger names the one that counts. | One shared chain of checkpoints. Two tries at a slice would have to be told apart in every count. |
| Is a lost try resumed? | No, it runs again from its cut. | Its marks are worth nothing without its database. |
| Where do the coordinators run? | In the command, on a loop each. | On the agents. Then a killed agent would lose a slice, where it now stalls one for under a second. |
| Who steers? | A second heartbeat, from the whole run to every gate. It also shows which databases are alive. | The slices' own heartbeats. They stop between slices, so a `pause` could be lost and another replay could take an idle database. |
| Which slice is next? | The one after the database's last. Then the back half of the longest stretch that is left. | A shared queue in order. Every slice would then need a restore: 2 to 8 s against 0.1 to 0.2 s. |
| When is a try raced? | When its database is silent, or its time left exceeds a usual restore and replay. Only databases with no work of their own do it. | A fixed timeout. Healthy machines took from 6 to 28 s for a slice. |

The price of coordinators in the command is that each request's latency passes through it, in about 11 bytes. On 32 machines, while the plan was also
being stored, it took in 105 MB/s and its machine was 60% busy. That will be the limit at some 50 machines, unless agents sum the latencies up.

## What went wrong

- Seven of 100 seeds of `FleetTest` failed at first. A command that was paused before it claimed the run woke, and took the run from a newer
  command, which then ended with an error. Whole runs already wait for their successor's result. Both now share `Succession`.

## Where the time went

All on the machines that docs/reference/performance.md describes, with hot-row on 16 of them. One run each.

| Commit | Seal to report | What it showed |
|---|---|---|
| e707fba | 61 s to plan, then 142 s | 43 s of the plan were its last stage, which also stored it on the recorders. |
| 588fb51 | 163 s | The replay starts from the planners' draft, at 28 s. Two databases lost their sequencer in a pause of the collector. |
| 32f8580 | 117 s | The draft is ready at 18 s. The gate runs urgent steps first, and unchanged leaves keep their digests. |

A database ran at 80,000 to 230,000 requests a second, with its machine 60 to 75% busy. A commit took 0.64 ms at the median, and recorders and
agents were nearly idle. That looked like waiting, so these were tried. Machines differ by twice, so groups of four to eight had a setting each
in one run, and were compared with their own times in other runs. That resolves about 10%.

| Tried | Gain by itself | Kept |
|---|---|---|
| Unix sockets without TLS between the nodes of one machine | none: 0.90 of the earlier time, against 0.92 with no change | no, and it was never committed |
| That, and no polling | none: 0.92 | no |
| Two loops for the replay in place of four | 15% slower | no |
| Data folders in memory, to see what the syncs cost | about 15% | only a probe |
| Two test stores on each machine | none: each took 1.9 times as long, and the run 163 s | no |
| Eight threads for the collector in place of two | The sequencer's pauses fell from 5 to 7 s of a 70 s replay to about 3 s. | yes, on the test side |
| That, and promotion after one collection | none | no |
| Eight threads and a young generation of 1.5 GiB | Pauses fell from 10 to 4 s of 135, about as with the threads alone. | no |
| Digests of unchanged leaves remembered | The check before a slice fell from 0.9 s to 0.1 to 0.2 s. | yes |
| `--async-commit`, with warm nodes and the plan built | 63 s from the first slice on, against 89 s with syncs and cold nodes | an option |

The wrong guess was that an idle third of the machine could be filled. Two stores on one machine showed that it could not. Probably
the eight cores are four with two threads each, on hosts that others use too. That was not checked.

## What is left

- The search for the cuts and the first restores end 9 s after the plan is ready. Loading the base during the search might save 4 s.
- A run's first slice is 5 to 8 s slower than the rest, on nodes that have not replayed before.
- Slices of equal size leave the last 10 s partly idle. Smaller ones at the end of each database's stretch might save half of that.
- A lost slice waits until some database runs out of its own. That costs nothing overall, but `status` shows it unfinished until near the end.
