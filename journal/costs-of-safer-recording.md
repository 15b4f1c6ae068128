# What safer recording and ordering cost

## Problem

Two shortcuts were unsound, and were taken out: [brief reads that ran ahead of their probes](bug-read-runs-a-function-twice.md), and [takes that passed other workers' commits](bug-take-overtakes-a-commit.md). Gateways also got a memory budget.
So 08d7baf1, before those fixes, and 0e99f927, after them, took turns for three runs each, with no warm-up round. Other fixes lie between them too, and none was timed alone.
Each section had its own [machine of 32 cores](../docs/reference/postgres-speed.md). The tables have every run in order, with the median in bold.

## Recording

`bench/postgres-recording shop select-only tpcb-like --seconds 7`. A share is of the run's better direct rate.

| | 08d7baf1 | 0e99f927 |
|---|---|---|
| `shop`, requests a second | 34,116, **41,968**, 42,371 | **36,080**, 38,237, 35,827 |
| Its share, % | 35.4, **39.3**, 39.7 | **36.8**, 37.5, 36.0 |
| `select-only`, requests a second | 72,715, **78,873**, 82,768 | 50,487, 53,451, **51,737** |
| Its share, % | 52.4, **54.3**, 56.9 | 34.8, **34.5**, 33.9 |
| `tpcb-like`, requests a second | 46,796, **50,746**, 52,072 | 48,979, **49,109**, 50,494 |
| Its share, % | 59.6, 57.9, **59.0** | **58.0**, 56.0, 58.1 |

**`select-only` lost a third of its rate.** A request went from 97 to 150 µs in the server, and from 87 to 141 in the gateway's workers. That fits a further round trip for each read.
`shop` probably lost a little: its shares overlap, but its workers' 161 µs (156 to 162) lie above the earlier 130 (127 to 138). `tpcb-like` stayed within its range.
Gateways that do not record show no clear cost of the budget: their workers took 71, 63 and 73 µs a request before, and 72, 63 and 73 after.

## Replay

`bench/postgres-job depot --chains --seconds 8 --warm-up 5 --direct 4`

| | 08d7baf1 | 0e99f927 |
|---|---|---|
| Requests captured | 85,841, **87,391**, 91,106 | 120,110, **119,431**, 111,517 |
| Replay, requests a second | 5,347, 5,586, **5,416** | 5,305, 4,473, **4,663** |
| Windows | **2.01**, 1.96, 2.10 | 2.83, 3.34, **2.99** |
| Critical path, % of steps | 6.9, 7.8, **7.6** | 8.3, **8.4**, 8.8 |
| That path over the true chains | 1.58, 1.56, **1.57** | 1.97, 1.93, **1.95** |
| Undecidable | 0, 0, 0 | 1, 0, 0 |

**The first replay of 0e99f927 was `inconclusive`**, with no mismatch and an equal final state. Its report was not kept, so the cause is unknown. The other five were `consistent`.
The rate fell by 14%. Windows rose by half, mostly because the same 8 s held 37% more requests. We do not know why recording got faster. Takes slow down as a replay goes on, so the larger capture may explain some of the lower rate too.

`bench/postgres-job shop --chains --seconds 30 --warm-up 5 --direct 3`

| | 08d7baf1 | 0e99f927 |
|---|---|---|
| Requests captured | 963,704, 1,244,687, **1,136,235** | 1,060,563, **981,015**, 968,858 |
| Recording's share, % | 47, **49**, 49 | **43**, 43, 42 |
| Replay, requests a second | 60,832, 80,724, **78,834** | 78,835, 72,635, **76,973** |

All six were `consistent`, with nothing undecidable and a path of 2.0%. The host took 3.2 cores from the first replay of 08d7baf1, and at most 0.4 from the others.
A direct load of 3 s probably understates the direct rate, so these shares compare only with each other. The capture of 60 s was not repeated.
