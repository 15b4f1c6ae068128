# Where lateness comes from

The target is a 99th percentile under 10 ms at production's pace, with 6,000 sessions, on new nodes too. **It has not been shown.** Each figure here is one run of `orders`.

## The method

[A trace](start-of-a-paced-run.md#the-trace) noted when each step was due, admitted, ready, sent and finished. Each late request was followed back through the predecessors that it had waited for, and each delay
was charged to where it arose. The same graph was also scheduled with steps that cost nothing. That *floor* is lateness that no replayer can avoid: a request that arrived first and got its lock second must wait.

## What it showed

Logins, pages and seams had no share to speak of. Half to four fifths of the slowest requests' delay was a ready step waiting for its event loop, or the loop for a core. The rest was the chain of the `jobs` queue.

| Cause | Change |
|---|---|
| Every notice, trade and heartbeat between gates carried the attempt's whole ticket, 50 KB with 400 tables. That was 54% of a gateway's allocation, and 6,000 sessions brought a collection every 1.5 s. | They carry a 64-bit hash of it. |
| On new nodes the optimizing compiler took more processor time than the gateway's own work. All callbacks lead into the same large methods, which were compiled into each. | Lower limits on inlining |

With 100 sessions at 2,700 requests a second, and everything on 4 busy cores:

| Nodes | 99th percentile, ms | Compilers, µs a request |
|---|---|---|
| Before, new (another capture) | 576 | 327 |
| With the hash, new | 440 | 289 |
| The same, warm | 3.7 | |
| **New, with lower limits on inlining** | **7.0** | 123 |
| New, with the compilers' threads at a low priority | 17.4 | |
| New, with the first compiler alone | 4.0 | |

The first compiler alone is the least late, but its gateway costs 288 µs a request against 254, for as long as the node lives. A low priority needs a walk over the process's threads, and gains less.

## An overloaded production has a floor

With 6,000 direct sessions on 16 cores, production was asked for 15,000 requests a second and gave 9,100, at a median of 267 ms. Before these changes, that replayed 2,073 ms late on new nodes and 995 on warm ones.
Its floor was 89 ms, from production's own lock waits. So a capture that is to show 10 ms must come from a production that kept up.
