# The start of a paced run

The target is a p99 lateness under 10 ms at 25,000 requests a second, also with 6,000 sessions. hot-row had 56 to 1,750 ms. **The target is missed.** On 32 cores of a busy host, 10 s of `shop` at that rate had 74, 53 and 45 ms.
Where in those runs the late requests lay was not looked at. One suspect is the second gateway, which the flat-out run before them left cold. `depot` at half its peak had 13, 490 and 11 ms.
6,000 sessions were not measured, since the one such capture had a gap.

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
