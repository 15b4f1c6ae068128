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
