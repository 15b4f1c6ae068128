# A voter on a crowded machine

## Problem

Every commit and all of a replay's loops run in the sequencer's process. Its machine answered every heartbeat with half its processor time gone,
so no election came, and the replay stayed slow.
The target is a replay within 1.5 times its usual speed after 10 s.

## Measured first

hot-row, 12 million requests, with three voters on virtual machines of 8 cores and all else on a fourth. `bench/take-cores` slowed one machine: `busy` runs a busy
loop on each core, and `steal` shuts everything else out of each core for 4 ms at a time. One run each, in thousands of requests a second.

| | Undisturbed | Sequencer, `busy` | Sequencer, `steal` | A follower, `steal` |
|---|---|---|---|---|
| As it was | about 190 | 55 to 79 | 61 to 89 | 166 to 226 |
| With `poll_micros = 0` | about 140 | 45 to 72 | 60 to 80 | not run |

We suspected polling, since a polling thread waits out the time slices of others. It is not the cause: the slowed rates are alike. And a slow follower costs nothing
that shows, since a commit takes the faster of two. So it is enough to move the sequencer. An earlier measurement had 7 times, and these have about 3.

## Options

| Option | Why, or why not |
|---|---|
| Judge by commit latency, or by late timers | A sequencer is always the busiest voter, and pauses longest. Its own load would look like a slow machine, wherever it went. Not built. |
| The JDK's load figures | They do not count what a hypervisor keeps as used. |
| **Processor time that went to others, from `/proc/stat`, compared among the voters** | Chosen. Followers send theirs with each heartbeat. Voters that share a host are never compared, so nothing moves on one machine. |
| Raft's transfer: stop, bring one follower up to date, and have it elected in spite of the promises | The old leader would hold its lease meanwhile, which needs a new argument for safety. Not built. |
| **Resign, and then free the followers from their promises** | Chosen. A leader may resign at any moment. Its lease is over before the notice leaves, and the notice names its term, so a late one frees nobody from a later leader. A lost notice costs the usual timeout. |

A voter must stand out by 30% of its machine for three samples of a second, with both others up and trusted.

## With the hand-over

| Build | Before `busy` | From 10 s into it | Before `steal` | From 10 s into it | Longest stall |
|---|---|---|---|---|---|
| abc16fe | about 215 | 147 to 189 | about 170 | 203 to 248, for the 8 s that the script left alone | 2.1 s |
| 7bfca84 | about 90 | 84 to 153 | about 145 | 125 to 226 | 1.7 s |
| 3196ee6 | about 125 | 113 to 144 | about 135 | 93 to 146 | 1.3 s |

Each dip lasted about 7 s: 3 to 4 to notice, and the rest for [a cold sequencer](replay-failover.md). Every run was consistent. The machines differ in speed, and their
hosts took some time too (up to about 1.2% of the time that they were up), so the rate after a move depends on who wins. That is why some are higher than before.

Live clients were timed on the same store, at 10,000 requests a second, in one run each. Without the hand-over, `steal` took p99 from 6 or 7 ms to 13 to 15 for as long as it lasted.
With it, the longest request around the move took 160 ms, and p99 was then 9 to 15 ms, against 7 to 56 before the fault on those colder nodes. Production's own side was not timed.

## What went wrong

- A voter first waited a minute between hand-overs. One that was elected again and slowed again stayed slow for 20 s. It is now 15 s, doubled each time in case the load follows the leader.
- Two of six hand-overs took 225 and 357 ms and several terms, where the others took 41 to 90 ms. We blamed the old leader, whose log is often the longest: its refusal needs no sync, and ends an election
  before the other vote comes. It now abstains. Three more took 51, 58 and 208 ms, the last with three terms. So split votes are left. Naming an heir should end them, and is not built.

## Limits

- It sees only processor time, and only on Linux. A slow disk or link moves nothing.
- Work of low priority counts too, and may cause a needless hand-over. In a container, the figures are the whole host's.
- The note in a run's reason is kept in the voters' memory, so a restart can lose it. A run in slices has none.
- `StoreScenariosTest` checks the lease at a hand-over, and both fault simulations crowd machines. No mutant covers this path.
