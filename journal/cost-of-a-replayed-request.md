# What a replayed request costs

**The problem.** In [an hour of `orders`](where-the-time-goes.md), a replayed request cost 365 µs in the server, 264 in the gateway and 66 in the agent. The direct one cost the server 196.
The targets were 1.3 times the direct time in the server, and a relay's time in the rest.

**The floor.** A relay in C that only copies bytes took 31 µs a request, on four busy cores.

## The profile

This is `orders` on four busy cores, by `perf` and Flight Recorder, in the middle of a third replay. Shares are of all four cores.

| Where | Share | What |
|---|---|---|
| Server | 51% | About 270 µs a request, against 207 directly. No function has over 5% of that. Buffer look-ups lead, and multixacts have 1%. |
| Gateway's loops, in the kernel | 8% | Sends, polls and yields |
| Gateway's loops, in Java | 7% | Finding a statement's shape has a sixth, and decoding directions 6%. The rest is flat. |
| Idle | 22% | |

That did not show 264 µs. Loads with narrow graphs did: 200 to 255 µs, over half of it in the kernel. **The loops were spinning.** One polls for 500 µs after each input, and PostgreSQL mostly answers
within that time. So each loop burns a core whenever the server has one to spare.

## What changed

Gateways beside PostgreSQL no longer poll. Three runs each of bbd7557c and of the commit "Cancel a query that runs away", in turn, on an otherwise idle machine of 32 cores. Seven loads ran side by side,
`orders` on 8 cores and the others on 4, where `shop` and `depot` left a loop little time to poll. Each was a first replay on new nodes, and compilers are not counted. One old run of `orders` was cut off by the time limit.

    bench/postgres-job LOAD --warm-up 0 --direct 3 --seconds 10 --rows 10000    # 8 s for all but orders

| Load | Gateway's µs a request, before | After | Agents, after | Server, before | After | Directly |
|---|---|---|---|---|---|---|
| `orders` | 123, 132 | 69 (66 to 70) | 9 | 196, 211 | 199 (194 to 203) | 184 to 221 |
| A job queue | 170 (150 to 172) | 92 (88 to 94) | 19 | 270 (263 to 306) | 298 (268 to 307) | |
| `depot` | 114 (105 to 128) | 101 (94 to 117) | 20 | 387 (364 to 402) | 370 (319 to 378) | 274 to 322 |
| `shop` | 97 (91 to 122) | 111 (99 to 124) | 13 | 235 (223 to 276) | 245 (230 to 262) | 215 to 251 |

The direct runs lasted 3 s, so their server processes were colder than the replay's, which flatters the ratio. Even so, **the server was never far from its target**: the hour's 365 µs included
loading each slice, and busy hosts. Replays took as long as before, but the queue's took 1.47 windows (1.46 to 1.57) against 1.37 (1.35 to 1.54). [Earlier runs](test-gateway-loops.md#how-many-loops) put the loss on one long chain at 7%.

**The miss.** Gateway and agent together are 2.5 times a relay on `orders`, and about 4 times on the short loads, whose code is still cold. The agent's 66 µs did not show on one machine.

## Takes that get slower

A take runs under a savepoint, so its lock and the later delete had two IDs. Such a row has a multixact, which an index scan does not mark dead. A transaction now goes on under the savepoint of its first take.
`TriesIT` shows that no multixact is made. The runs above are too short to show a gain, and no long one was made. A take that writes, and whose rows were locked ahead of it, still makes multixacts.

## Not built

| Idea | Why not |
|---|---|
| Poll only where a run has one loop | That loop alone cost 190 µs a request, and a follower would pay it for hours. `poll_micros` brings polling back. |
| A cache of shapes for each loop | By the profile, about 3 µs |
| Stand-ins that the planner inlines | Each unprepared insert would parse their bodies. So [a pipelined insert](costly-steps.md#one-text-under-many-names) still costs 2.7 times its own time. |
| Locking a take's rows with no savepoint | A change that fails that lock would fail the transaction ahead of its statement. |
