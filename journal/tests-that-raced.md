# Two tests could fail with nothing wrong in the product

**Found by** CI.

- `LoginIT` leaves its server in a smart shutdown. Once the last session had closed, the server could end between the clean-up's look at its PID file and its `pg_ctl stop`.
  The test now stops the server while that session still holds it. Its assertion is unchanged.
- `CasesIT` took an open bug for fixed after four passes in a row. `reports/slower-half-is-a-fifth-slower` passes by chance, so four could come with the bug still there. It now takes twelve.
  A case that is not marked open still runs once.

## Fixed sleeps in the cases

**Problem.** Three full runs in a row failed on tests that pass on an idle machine, and 128 cases had a sleep. We read them all.

| The sleep | What we did |
|---|---|
| Stood for something that can be seen: a lock wait, a reload, a listening port, a process's end | It waits for that, with `_wait.sh` or `_wait.py`. After two minutes the set-up fails. Some loops used to give up silently, and their cases then passed without their trigger. |
| Is the workload: a slow reader, a pause's length, the offset between two loads | It stays. Where it counted from a thread's or a JVM's start, it now counts from the event. For a paused gateway, that is a connection in its listening socket's queue. |
| Is a time limit, or races a `statement_timeout` | It stays, and the case declares cores of its own. So do those that compare speeds. |
| Stands for something that nothing shows, such as one gateway hearing of another's draws | It stays. |

`slices/sliced-run-forgets-mismatches` had to fit a `status` and a `pause` into 8 s, and failed every run under load.

| Option | Result |
|---|---|
| A longer pause in the capture | Rejected: still a window. |
| Pause the run while it plans | Rejected. No slice has checked its base by then, so that check would find the faulty memory. |
| **Pause the agent until the attempt has joined** | Chosen. No request runs without its pages, and the pace holds meanwhile. It passed beside four other cases on four cores, with its 300 mismatches in the lost try. |

**Left.** `judging/cache-hides-a-shards-wrong-rows` must strike between two requests of one attempt, so it keeps its 12 s and gets cores of its own.
A few cases act within a paced replay's pause, such as `judging/foreign-write-is-a-regression`. On a very busy machine they can be late, and then pass without proving anything.

## A search for rare failures

**Problem.** Most full runs failed one to three tests, and other ones each time. We repeated the likeliest on 12 cores for 80 minutes, beside other work.
That is less than one full run's processor time, so a test that fails once in a hundred runs will mostly have passed.

| Tests | Commit | Runs | Failed |
|---|---|---|---|
| 54 cases that were added (twice each) or changed (once) since b4a0cc39 | 48062bfb | 78 | 0 |
| 18 unit classes with faults or threads, two or three times each | 48062bfb | 51 | 0 |
| `SlotIT` eight times, and five other small classes on a server | 48062bfb | 25 | 0 |
| 20 integration classes with races or faults, one to three times each, with `autovacuum_naptime = 1` | 48062bfb | 36 | 1 |
| The longer of the cases with kills, loads or small heaps, and `ReportsIT`, with the same setting | c7ade7d2 | 107 | 0 |
| 84 unit classes, 25 integration classes and 127 cases near the latest changes, once each, with `--quick-compiler` | 563b916b | 236 | 0 |

That setting brings autovacuum into a test sixty times as often. It is not in the tree. `ReplayFaultsIT`, `PostgresFaultsIT`, `ScriptFilesIT` and nearly all cases with cores of their own were not repeated.

### A vacuum changed which row an update met

`RandomWorkloadIT#neverGivesAFalseMismatchOnWiderSql` had one undecidable request in a round in turns, which allows none. An update of six rows got 40001 in production, and 55P03 in the replay.
We replayed that round alone:

| Vacuums | Replays that had it |
|---|---|
| None | 0 of 11, and 0 of 5 in a hostile order |
| One on production, at six different moments | 0 of 6 |
| Autovacuum on both servers, every second | 1 of 18 |
| The same, but switched off for that table | 0 of 28 |
| Of that table on the test server, every 30 ms | 11 of 12 |

We first guessed another plan on production, and then the lock with which a vacuum shortens a table. But the test server's log has the waits at a row.
One of the six rows is locked and another has changed since the snapshot, so their order picks the error, and a vacuum changes where new versions go. That is the open bug of `ordering/order-of-rows-picks-the-error`.

| Option | Result |
|---|---|
| Switch autovacuum off in the rounds in turns | Written and dropped, and its runs were stopped unfinished. A model that had not written it found it less strict, since it avoids the bug. |
| Count a lock timeout as a match for 40001 | Not built. It would call a request compared that was not. |

**It is not fixed.** Scaling 1 in 18 to the default of one visit a minute gives about one full run in a thousand. That is an estimate.

### Cases near their time limits

We compared a full run's times with the 400 s that a case has, and watched how long each `timeout` within the repeated cases ran. No limit, workload or assertion changed.

| Case | On shared cores | Where the time goes | Now declares |
|---|---|---|---|
| `truncates-beside-an-idle-transaction-kill-the-store` | 98 s of its job's 120 | 8,000 commits, one after another | Cores of its own |
| `pooled-uploads-fill-an-agent` | 118 s of its replay's 200 | About four documents a second, where production stored thirteen. We did not find why. | Cores of its own |
| `schema-for-each-tenant` | 281 s of 400 | 20,000 round trips in one session, four times. Each replay may also explain statements for 15 s. | Cores of its own |
| `racing-stops-fail` | 286 s of 400 | 24 stops, four at a time, on three cores | Four cores |

Each gain is unproved. Beside other tests, `racing-stops-fail` still took 268 s, and the two in the middle took 174 and 171 s in all, against 214 and 281.

A stop of 300 inserts takes 7.7 to 8.0 s of processor time, and 4.6 to 5.8 with the other commands' compile thresholds (three runs each). It ends about as soon, and [large stops gain](saved-order.md), so that stays.
