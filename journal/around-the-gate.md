# What a replay costs around the gate

Agents, shards and the command, and the time to verdict on new nodes. All runs are 5 million requests of hot-row on one virtual machine of 8 cores
that holds every node. The machines ran nothing else, but **their hosts did: every one showed steal**. Like runs differed by 15% and more.
So processor times by thread and shares of a profile carry the decisions, and wall times only show that no large gain was missed. A list of three is one run on each of three machines, in different orders.

## Where the time went

Before these changes a replay on new nodes took 33 s, and 39 µs of processor time a request, with no polling.

| | µs a request |
|---|---|
| Replay loops | 13.6 |
| Compilers of all nodes, which is a fixed 26 s | 5.2 |
| Followers' loops, and all voters' disk threads | 5.0 |
| Three shards | 4.9 |
| The sequencer's loop | 2.8 |
| The command, much of it compiling | 2.4 |
| The sequencer's collector | 1.7 |
| Agents | 1.4 |

We had expected agents and the command to be the worst. They are the smallest, and shards are the largest part outside the gate and the log. A shard spent 40% applying the log, 12% on fetches, and a third
in `send`, `recv` and `epoll`, since it gets and answers a message for each entry. A lazier feed for shards was not built.

## Timing the pipeline alone

For these runs the gate's sessions gave back the expected outcome at once, with a made-up latency, and tables had 1,000 rows. Each figure is the fourth replay on its nodes.

| Change | Commit | Agents' loops, s | The replay, s | |
|---|---|---|---|---|
| None | | 3.1, 3.7, 3.5 | 3.8, 4.6, 4.4 | |
| Agents read an outline of each step | de2cb22 | 2.4, 2.6, 2.7 | 4.1, 4.2, 4.4 | kept |
| And count equal latencies | 88b9639 | 2.9, 3.2, 3.0 | 4.2, 4.5, 4.1 | kept |
| And a lane sits out trades for up to 32 ms | 6eb84d1 | 3.0, 3.1, 3.1 | 4.5, 4.7, 4.6 | removed |

No change moved the rate, which peaked at 1.3 to 1.7 million a second. The gate's four loops took 2.4 to 2.9 µs a request even so. At 0.6 µs a request, two agents would be full at about
3.3 million a second. That is extrapolated: no run came near it.

**The outline** passes over predecessors and arguments, hashes a text once for each page, and counts matches in two fields. Much of what is left looks like cache misses, as an agent visits 512 lanes in turn.

**Counting latencies** moves work and saves none. It stays because agents can be added, and the command's loop cannot. In profiles, that loop spent 0.44 and 0.66 s on tallying and saving
the latencies before, and 0.15 to 0.23 s in five runs after. For 180 million requests in slices, tallying alone would have been 12 to 14 s of one thread, and is now 5 to 7. The histograms are the same as before.
Counts cover one poll, so that they are saved with the marks. Keeping histograms in the agents for longer would lose them with an agent.

**Resting lanes** was a wrong guess: we took an offer for each lane in each trade to be a burden on the gate. Trades were 5.2 to 7.3% of its loops before and 5.7 to 6.4% after.
With 8 sessions, 150,000 requests took 6.4, 7.7 and 8.7 s before, and 7.1, 7.4 and 8.0 after.

## The time to verdict

A bare `replay` took 49.0, 45.5, 39.8 and 51.4 s before. With these changes and the first ones to the gate, it took 45.0, 46.1, 33.7 and 52.6 s. The first of those divides so:

| | s |
|---|---|
| Planning beside the restore | about 13.5 |
| The replay at its warm rate | about 22 |
| Lost to cold code and a cold cache, mostly in the first 8 s | about 8 |
| Starting the command, final digests and the report, as in other runs | about 1.5 |

**A restore on these machines measures the host.** Touching a GiB of memory took 0.05 to 0.14 s where the guest had lately used it, and 3.6 to 6.7 s otherwise. Three store nodes grow to about 2.2 GiB each.
So a first restore took 11 to 15 s, and a second on the same nodes 4.8 s. The collector's threads pay much of it, which misled us into tuning them. In several runs the sequencer changed before the replay began.

| Tried | Restore, s | |
|---|---|---|
| Tenure at once | 13.4, 12.8 against 14.4, 12.2, 12.2 | no gain |
| One buffer for a shard's packs, and no lookup of a table whose rows are elsewhere (03bf77c) | 8.9, 10.2, 7.3, 11.1 against 8.3, 11.6, 11.8, 10.1 | Removed. The replay after it was slower in five pairs of six, 34.9 s against 31.9 on average. Perhaps the memory was only touched later. |
| G1 regions of 16 MiB, so that packs are not humongous | 9.0, 7.6, 9.9 against the same four | Not taken. It was not timed with the replay, and a heap that `--java-options` shrinks would have few regions. |

**The launcher now rehearses a replay** for the class cache (e882341). Flat out, runs took 31.2, 33.0 and 34.6 s against 33.1, 31.8 and 37.1. At speed 1, 400,000 requests took 88 to 89 s of processor time against 94 to 97.
Their p99 behind schedule was 1.11, 0.93 and 1.26 s against 1.00, 1.16 and 1.61, so that is not cured: the cache holds profiles, and every node still has to compile. The rehearsal's replay takes 3 to 6 s, once for each build.

A cure for cold code has to run the code before the clock starts, as a short replay before the restore would. That was not built. It would gain nothing flat out on a full machine.

## Polling on 8 cores

With one test gateway, 8 cores count as enough to poll. Yields were then a third of a follower's three busy threads.

| Who polls | The replay, s | Processor time to the verdict, s |
|---|---|---|
| Every loop and disk thread | 32.2, 23.7, 29.6, 26.7 | 283, 239, 251, 227 |
| All but shards | 28.6, 25.8, 28.3, 26.0 | 262, 218, 272, 222 |
| None | 31.0, 29.6, 28.9, 22.3 | 267, 217, 214, 197 |

Polling costs a tenth more processor time there, and these runs show neither gain nor loss in speed. It is unchanged.
