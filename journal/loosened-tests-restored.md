# Tests that had been loosened, and are strict again

A model-made review listed tests that were changed after they failed. This page has those of PostgreSQL, of the stall limit and of the outside check.

| Test | It let pass | Now |
|---|---|---|
| The outside check's `jump_past_timeouts` | Up to five failed replays, and exit 4 | One replay, which must be `consistent`. It sets the machine's clock, so it was not run. |
| `slow-moment` | Exit 4, and a run in which no process was stopped | `consistent`, after at least one stop. The rule "no regression" is gone. |
| The job `locks` | A paused command that failed, and was given again | The first must succeed. Its retry beside steady DDL (89d0179) was gone already. |
| Any job | A command that failed for up to five minutes | Each failure needs a recorded fault during the command, or in the 15 s before. |
| Gaps after a clock was set back | Any gap, if one of them named the clock | Each must name it. This needs a throw-away machine too, and was not run. |
| The outside check's stall limit (d069716) | Any replay but the first | Each clean replay that met only agents' faults. A resumed one is left out, since it reports its earlier parts' stalls. |
| `Scenarios.agentsFail` (a23ddb9, f61a9ba) | 2 s plus the machine's own stall | 2 s. Four runs beside a full test run, at loads of up to 200, had stalls of 0.1 to 0.67 s. |
| `RandomWorkloadIT` on wider SQL | Any exit 4, with any number of undecidable requests | Exit 4 only for undecidable requests or the tables that they write, and for under 5% of the requests. Ten runs had at most 1.3%. The same statements then run in turns, and must be `consistent`. |
| `HonestyIT`'s racing writes | Any exit 4. 021c870 had replaced its floats by integers. | Both inputs, the same rule for exit 4, and only statements on the raced table may be undecidable. |

A model that wrote none of these changes read them, and ran nothing. It found them as strict or stricter, but for these:

- The rule for failed commands does not cover the loops that resume a replay, or a command that is killed for outlasting its patience.
- d069716 also kept the rule that clients never wait for a recorder to the first capture of `lists`. That is not restored.
- `HonestyIT`'s floats name the order of rows as their cause, and no longer the race. Its rule for exit 4 takes any tainted table.

## Left as they are

| Change | Why the old test was wrong |
|---|---|
| `in_the_way` replays at speed 0.1, with more patience (c90999a, b127e95) | At speed 1 the replay could end before the refusals that need it running. |
| `replaced_gateway`'s two clients write different rows (89d0179) | The store rightly gives 40001 to one of two writers of a row. |
| `TestServerClockIT` expects `consistent` (86825e6) | A statement that is only slow is no regression. The test demands the stronger verdict. |
| A lock wait that a change adds ends the run as `inconclusive` (04e12e2) | That is promised, since the wait may be the replay's own. The case demands the lock and its holder. |

## The multiplied scripts

All 1,885 variants take an hour on six rigs of a busy machine, and CI takes 40 minutes without them. So CI keeps its fixed share, and `-Dvariants=.` runs them all by hand.

The fault tests' nodes run with both compilers: `Rig` adds a flag of its own, which replaces the one for the quick compiler.
