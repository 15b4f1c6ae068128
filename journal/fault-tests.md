# Checking the promises under faults

## Problem

Each module had fault tests of its own, against fakes of its neighbours. Nothing struck a whole cluster from capture to
verdict, and every verdict came from the product's own comparison. A wrong stamp that both the planner and its oracle
believed would have passed.

## The checker

| Option | Why not, or why |
|---|---|
| Check the replay's order against the capture's stamps | It trusts the stamps, which are the likeliest thing to be wrong. |
| Bank transfers with a constant sum | A sum shows that something broke, and not which two requests had to be ordered. |
| Append unique tags to lists | Chosen, and the only one built. A row's final list is the order of its writes, so each read names the commit that it saw and the one that it missed. |

One set of observed orders then serves three times: as the graph whose moments must fit within the clients' calls
(snapshot isolation in real time), as orders that the plan must imply, and as orders that the test gateways must have kept.
The second matters because replays rarely lose a race: of the first 11 seeds that the checker failed on such an order,
the gateways had broken it in only 6.

Those 11 were the checker's own mistake. A transaction that is open at the stop goes on reading, and only its captured
statements owe an order.

## The simulation

Plan and replay take milliseconds of simulated time, so faults drawn by the clock alone mostly miss them. Faults in a
replay are therefore also triggered by requests, and so is their end: a node that wakes after the run tests no fence.
Pauses of commands were made likelier when the first 300 seeds had typed a replay beside a paused one only twice.

"Durable on two" is checked at the instant of confirmation. For each recorder in turn, the synced bytes of the other two
boot in a simulation of their own, which must give the same capture. Losing a disk later would test the repair instead.

## Bugs found

Seeds hold only on the commit that they were found on.

| Bug | How it showed | Fix |
|---|---|---|
| A commit that lost in production could win under a planted bug, and wrote rows that the plan ordered only as reads. | Seed 251 at a6c1356: 13 first causes and 104 mismatches in one run, 10 and 85 in the next. | Such a commit is only tried (6058f34). |
| A power loss tore a plan's unsynced graph. The replay rebuilt only missing pages, so a run ended and its mismatches could not be listed. | Seed 60 at a6c1356. | Reports rebuild the plan too (c84425d). |
| `--resume` chose the run with the latest wall-clock start. After the clock stepped back, an unfinished run could never be resumed. | Seed 113 at a6c1356. | A run is dated after every earlier one (925f886). |
| A command that was paused in its restore woke, and reset the store under its successor. No `--resume` could finish the run. | Seed 2319 at a6c1356. | The run starts over (ffea2b1). |
| A gateway that had served nothing since its start took a window's age from the wall clocks, without a bound. A request of a 0.1 s capture was due after 2,777 s, and a paced replay waited for it. | Seed 1435, as a hang. | The sequencer tells the window's age, and uses wall clocks only after a change of sequencer. |
| A wrong read made an `INSERT … ON CONFLICT DO NOTHING` write a row that it had skipped in production. That row is in no stamp, so its commit raced, and one run had a first cause more. | Seed 2745 at 005e06f, the only such seed in 3,000. | Such a commit is only tried (7d4e53b). A write of other rows, and no more of them, still races. |
| A command that was paused in its restore woke, and its late loads overwrote rows in its successor's run, which ended inconclusive. | Seed 202267 at 398f001. | The store refuses them (665a3fc). |
| The same command's reset landed between the last request and the final comparison. That path did not start over, so no `--resume` finished the run. | Seed 4958 at b5c15d5, the only such seed in 17,000. | A resumed run with nothing left also asks for an attempt, and so starts over (f7cbad1). |
| The age of a window still came from wall clocks after a change of sequencer. | Seeds 400809 and 607743 at f1a6460, as hangs. | [The age is logged](window-age.md) (2f25353). |
| The paused command woke after its successor's last comparison, and reset the store. The verdict was right, and the rows were the base's. | Seed 1010940, just before eb2ab7a. | A reset fails if a run has begun since the command last made sure that it was in charge (d69ffe9). |
| A slow `--resume` claimed a run just after it had finished, and was killed. Only the latest term's result counted, so the verdict was gone until the next resume. | Seed 1014291, on the same code. | A finished result stands (d69ffe9). |
| A command that had been taken over still ended the run, which removed the planted bug under its successor's attempt. | Seed 2189430 at 669ae69: other first causes. | Only the latest attempt's end counts. |

None of those gave a wrong verdict. Seed 4023612 at 05d9e1f did: [a false mismatch](replay-recovery.md#a-false-mismatch).
 [lost-or-busy.md](lost-or-busy.md) has the stalls that seeds 101076 and 1000546 found.

One change of the product needed a change of the checker: a commit whose answer was given up, and which took effect, is
now captured as its changed rows in a session apart. The checker accepts that only for a transaction whose client got
no outcome, and still demands one commit.

Two failing seeds were the test's own fault, and both checks were replaced:

- The survivors were asked what `capture show` says, which comes from a progress note that may not be on two disks yet.
  They now count the requests in their blocks.
- A replay "hung" at speed 0.3 on a capture that an outage had stretched to 200 s. The limit on a hang now starts where
  the captured pace ends.

[changed-checks.md](changed-checks.md) reviews each of these changes.

## Sweeps

On a shared machine, at a load of about 100 on 32 cores.

| Seeds | Commit | Failed |
|---|---|---|
| 10,001 to 20,000, in 10 minutes on 11 threads | 24a64bc | 5: three writes that found more rows, and the test's two mistakes |
| 1 to 7,000, in 4 minutes | b5c15d5 | 4: three writes that found more rows, and the late reset |
| 20,001 to 24,000 | 1e40143 | none |

The seeds of the first sweep that passed drew about 137,000 faults and replayed 8.2 million requests in 16,650 runs. They
reached 1,354 gaps, 13,756 agent takeovers, 7,010 further attempts, 5,988 resumes, 1,051 replays typed beside a paused
one, and 39,478 reads of a capture without one disk.

Later sweeps ran on 8-core VMs, at about 45 seeds a second each, while the store, the gate and the planner were being made faster.

| Seeds | Commit | Failed |
|---|---|---|
| 8,000 | 2f25353 | 1: an agent's two outages in a row |
| 8,000 | just before eb2ab7a | 2: the late reset, and the hidden result |
| 96,000 | seven states from a23ddb9 to d0436d8 | 1: the checker took a hash for a tag |
| 51,000 | 669ae69 | 1: the planted bug that ended early |
| 34,000 | 05d9e1f | 1: the false mismatch |
| 100,000 | 9d71736 | 1: the resume that its fix had broken |
| 90,000 | 3b06f48 | 1, not fixed: seed 10183667 |

In that seed two runs began in one second and drew the same 16 random bits for their names. The second command failed, saying that the
run had been written before, and the test then resumed the first run in its place. No verdict was wrong.

The false mismatch had passed some 160,000 seeds before it showed. Faults as rare as that may be left.

## Can the checks fail?

`tools/break-promises`, at 6579f93:

| Mutant | First failing seed | Caught by |
|---|---|---|
| The store serves an attempt that is over | 55 | a false mismatch |
| A repeated commit is decided afresh | 1 | a false mismatch |
| A repeated request gets a fresh snapshot | 1 | a false mismatch |
| One recorder confirms a write | 51 | 863 requests were shown, and none was left without one disk |
| The seam merge drops one edge in 16 | 2 | an observed order has no path |
| The gate skips a request's last predecessor | 1 | a request started before its predecessor had finished |
| A gateway is left off the roster | 10 | a gap where there should be none |

At 3b06f48 all seven were caught again, in that order by seeds 11, 4, 2, 51, 2, 1 and 10. Two patches had to be brought up to date.

The first try "caught" the fencing mutant on a seed that failed from the first bug above. The script now also runs each
such seed with no mutant.

Not mutated: the agents' lane epochs. Agents only carry pages and results, and the coordinator drops a late answer whole.
