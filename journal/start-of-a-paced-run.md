# The start of a paced run

The target is a p99 lateness under 10 ms at 25,000 requests a second, also with 6,000 sessions. hot-row had 56 to 1,750 ms. **The target is missed.** On 32 cores of a busy host, 10 s of `shop` at that rate had 74, 53 and 45 ms.
[A trace](#the-trace) has since shown why. `depot` at half its peak had 13, 490 and 11 ms.

Lateness was listed by half seconds, for 22,000 requests of hot-row from 1,000 sessions at 2,500 a second, on 4 cores of a busy machine.

| Cause | Change |
|---|---|
| The p99 of 420 to 650 ms was not that of requests. All sessions left at once, and their disconnects were up to 1.1 s late. No half second with requests had a p99 over 133 ms. | Lateness counts only requests. This changes the measure, and makes nothing faster. |
| Sessions that were open when the capture began all logged in at its first moment, so their first requests waited. | The logins that a gate holds at the start run at once, and the clock waits for them. The graph still keeps them within production's peak. |
| Gateways heard of the clock's start with the next heartbeat, up to 50 ms later. | The first request is due 100 ms after the start. |
| The first requests loaded and linked the replay's classes, and ran interpreted. | A gateway first sends 2,000 queries of a constant through the same code. On an overloaded machine, first replays of `shop` had a p99 of 216 and 639 ms with it, and 512 and 819 without. That proves no gain. |

With these, the first five seconds of a first replay had a p99 of 1 to 5 ms in each half second, but for 15 ms in the first. The next three seconds had 30 to 130 ms, on warm nodes too.
That is when each of the 1,000 server processes runs its first statements, on cores that the nodes share.

The graph's own floor is low. With a server that took no time, the p99 would be 0.5 ms for this capture and 0 for `shop`.

## Other ways to warm up

| Way | Outcome |
|---|---|
| Rehearse a replay for the class cache | It [gained nothing](postgres-replay-speed.md#the-start) before. |
| The capture's own first steps, against a stub | Rejected on paper. Their answers would differ, and judging saves notes on the run. |
| A connection of its own | Rejected on paper. `max_connections` need only cover production's peak. |
| A new session's connection, before it takes on its state | Chosen. |

## A wrong guess

We expected logins to be most of the lateness of the benchmark. But its sessions connect within the window, and the replay follows that ramp with a lead of 100 ms. Early logins matter for a pool that is already open.

## The trace

The commit "Try a trace of when each step is due, sent and finished" logs each step. From each late request, its script follows the predecessor that finished last, and adds up where the delay arose.
These are single runs on 32 idle cores, of 8 or 10 s of `shop` at 25,000 a second. The graph's own floor was 0.

| Nodes | p99 in ms | p99 of each half second |
|---|---|---|
| New | 202 | 48 to 213 for 2 s, then 7 to 31 for 4 s, then 1 |
| The same, replaying again | **2.3** | 1 to 7, and one of 13 |
| New, with the warm-up below | 92, 63, 199 | 49 to 214 for up to 2 s, then mostly 1 to 6 |
| That with three compiler threads in every node | 20 | up to 35 for 1.5 s |
| That with no optimising compiler | 29 | up to 68 for 1.5 s |

So the cause is a cold JVM, and not timers, the server's caches or production's order. It has two parts.

- **Until about its first collection, a gateway's loops stall now and then.** We blame the first touch of the young generation. From 10,000 requests a second, the gateway now touches it before the clock starts, and each loop sends
  10,000 queries. That took the middle four seconds away, for 3 s before the start. The two were not measured apart.
- **Each gateway compiles for about 20 s of processor time.** We hoped that the longer warm-up would move that ahead of the clock, **and it did not:** the first two seconds are as late as before. Constants do not reach the scheduler, the pages or most branches.
  Fewer compiler threads helped in one run. That is not adopted, since its cost to a flat-out run was not measured. A rehearsal of the capture's own first steps is the next thing to try.

Two late seconds are under 1% of any run over four minutes. No such run was made. Collections take 10 to 25 ms, every 5 to 8 s.

### With 6,000 sessions

| hot-row | p99 in ms | Cause |
|---|---|---|
| Sessions connect within the window | 217 | One stretch of 2.5 s. Over half of that delay is production's own order: a request waits for one that ended later there. Most other half seconds have under 10. |
| Sessions were open at the start | 6,455 | 93% is logins, which the clock did not wait for. It stops waiting once the server seems out of reach, as one with thousands of logins in its queue likely did. |

The clock now also waits for 5 s after any login has begun or ended, whether or not the server seems out of reach. Waiting without a limit would hang where the server turns logins away until other sessions have left.
A first draft counted only logins that had ended, and so gave up if the very first took over a second. `ReplayTest` has that case. **The run with 6,000 sessions has not been repeated,** so the cause above is still a guess. [A later entry](postgres-targets.md#lateness) repeats it.
