# The baseline

The tag `baseline` is commit c3013e78b9b276def514e0c13a5dae342a2a1ac2, the first whose tests compile and that does the whole job: the
stamp traps, the planner's oracle, hostile replay orders, 200 contending pgbench clients, and 5 million requests of each reference
workload with no mismatch and an equal final state. Nothing in it was tuned.

Later commits keep one benchmark command, which starts a default cluster, generates a capture, and times plan, restore and replay:

    bench/verdict WORKLOAD 5000000

| Workload | Edges | Critical path | Plan | Restore | Replay | Requests/s | Time to verdict |
|---|---|---|---|---|---|---|---|
| hot-row | 5,717,598 | 47,525 | 5.2 s | 6.7 s | 31.8 s | 165,311 | 43.6 s |
| hot-table | 8,443,898 | 93,032 | 4.9 s | 6.6 s | 42.3 s | 126,987 | 53.8 s |
| hot-write | 5,913,657 | 160,019 | 8.4 s | 8.1 s | 55.0 s | 93,402 | 71.5 s |

One run each, on 32 AMD EPYC cores shared with other work (load average 30 to 40). A few commits earlier, at load 60, the same
three took 78, 88 and 99 s, so only runs side by side on a quiet machine compare. [replay-speed.md](replay-speed.md) has those.
