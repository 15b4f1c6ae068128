# Outside checks of reads in one round trip, and of early restores

Three models that wrote none of the code tested it, each on two to four busy cores.

## On 48cd55a

Six finds, all fixed: a [probe behind a Sync](bug-probe-behind-a-sync.md) with the gap that it caused, [nested inserts](nested-inserts-swapped-defaults.md), [`TG_RELID`](bug-table-id-through-a-variable.md),
[a `citext` key](bug-trigger-keeps-the-first-spelling.md), and [`now` in a trigger's argument](bug-now-in-a-json-argument.md).

A protocol fuzzer crashed PostgreSQL 15.18 with an Execute that had no Bind, in a failed transaction. One script did so directly. Another did so in 2 of 2 runs through a recording gateway, and in none of 4 directly.
The cause was not found. It is a known issue with no test, since a crash that may come from freed memory cannot be staged steadily.

With row changes, `VALUES (DEFAULT, …), ($1, …)` on a serial key and `EXECUTE` of a prepared serial insert were needlessly undecidable.

## On the new work

| Tried | Result |
|---|---|
| 130,000 concurrent requests and 540 staged races, on 13, 15 and 18. About 360 reads had several places. | No mismatch. 17 of 420 reads that waited behind `LOCK TABLE` were undecidable. |
| 150 fuzzed sessions, through a gateway and directly | The same answers. |
| 18,000 requests with draws, caches, cycles and restarts | No mismatch. |
| About 75 shapes of triggers that insert, and 12 changed values | All changes were caught. Disabling an audit table's triggers, and a change that partitions it, were new false regressions. |
| Six early restores that someone had touched | All were refused. |
| 82 other inputs with scales, floats, outer joins and `now`, and 16 reversed orders | One false regression, with an escape in JSON, which is marked. |

Poolers, several gateways, two-phase commit and `adopt` during a recording were not tried.

## The record under faults

Clients' records were held against captures and replays while slots were lost, gateways paused and drained, sessions ended, stops and restores killed, and the test server crashed. The load was about 1,000 requests a second.
No unchanged server gave `regressions`, no planted change was `consistent`, and no complete capture lacked an answered request. No commit that waited for a standby was confirmed. What 48cd55a stored opened and replayed.

- Beside `LOCK TABLE` and concurrent commits, 5 to 15% of the planted differences were undecidable and not mismatches. Each such run was still `regressions`.
- A test server with asynchronous commits that crashes just after `CREATE DATABASE` loses the comment by which `clean` knows that copy. 48cd55a does too. The reproduction is a race, so the known issue has no test.
- Six runs failed on the checker's own expectations. One judge assumed a single place for each read, and was changed. Nobody else has read that change.

Not covered: a production gateway killed before a stop, two test servers, a real standby, the store, and high load.
