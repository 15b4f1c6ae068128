# The speed and memory of a PostgreSQL stop

## The problem

The ordering pass ran on one thread. The only figure was 18 s for 384,000 requests on a busy machine, which put 180 million at over two
hours. That guess was wrong: on a quiet machine 4.4 million took 23 s, or 16 minutes for the full size. Start-up, a cold JIT and other
people's load had been most of the 18 s. Memory was the larger danger, and no figure had shown it.

All figures are from virtual machines of 8 AMD EPYC cores, with `hot-row` from 600 sessions through three gateways.

## Options

A profile put 40% of the thread in assembling transactions and their footprints, and much of the rest in joining stamps and encoding
directions. None of that needs another session.

- **Order while recording.** It is the only design that makes the stop's time independent of the capture's size. But a footprint needs the
  last catalog, and generated values need the last snapshot's rows, so an application with a `gen_random_uuid()` default would be ordered
  again at the stop. Not built.
- **Chunks of time, side by side.** Taints, prepared statements and connection numbers flow through every seam. And at 11 s of processor time
  a million, 32 cores would need a minute even with perfect scaling. Not built.
- **A pipeline.** Blocks are decoded side by side, sessions are assembled side by side, one thread merges, one stamps, and requests are made and
  compressed side by side. The merge sees records in the same order as before, so the result cannot depend on threads. Chosen.

## Steps

One capture of 4,363,696 requests, whose stop was killed after its digests and run again from a copy each time. Times vary by a
quarter between runs on these machines.

| Step | Seconds |
|---|---|
| One thread (83a6a29), under a profiler | 23.0 |
| Assembly and requests on all cores (58d29fd) | 11.4 |
| Long transactions moved forward (df1565b) | 11.6, 11.7, 13.7 |
| Merging and stamping on two threads (520d86f) | 9.6, 9.7, 10.2, 12.5, 12.9 |
| A list in place of sets for small stamps (080a906) | 10.1, 10.3, 11.5: no gain, removed |
| 520d86f on one core | 44.8 |
| 520d86f in a heap of 512 MB | 12.3 |

`capture export` had the same SHA-256 from one thread, from the pipeline on one core and on eight, and in the small heap. The replay
was consistent, with all 2,882,585 reads compared.

The gain of the second thread is within the noise on 8 cores, which the pass nearly fills. It stays because the profile's one thread of 1.75 µs a
request became two of 0.69 and 0.75, and that is the limit on more cores: about 135 s for 180 million. No larger machine was measured.

Whole stops, digests included, with `bench/postgres-stop --seconds 200` and seeds 2 to 4, the two builds in turn:

| Build | Requests | Stop, s | Start, s | Pause, ms |
|---|---|---|---|---|
| f1a6460 | 3.56 to 3.59 million | 26.4, 35.2, 26.1 | 21.6, 25.7, 20.5 | 247, 318, 115 |
| 080a906 | 3.41 to 3.57 million | 16.4, 14.5, 17.2 | 25.0, 22.3, 25.1 | 307, 120, 341 |

All six replays were consistent. About 7.6 s of each stop does not depend on the requests. At d0436d8, 10.7 million took 31.4 s. With 1,000
sessions, `commit-storm` (1.0 million) and `session-churn` (0.4 million) each took 9.1 s and replayed consistently. `long-transactions` could not
be captured: it never leaves a moment with no transaction open.

**The goal of a minute for 180 million is missed**, at 7 minutes by extrapolation. Only ordering while recording would meet it.

## Long transactions

A transaction is scheduled whole, so the pass could not get past the start of one until it had read its end. And a statement whose place was not
decided held back every later request. One report that stayed open for 140 s, beside 3.7 million requests, left 2.9 GB in use after a young
collection, and ran out of a heap of 1 GB. A half-hour report at full rate would have made a capture impossible to stop.

- `Scout` reads the stream a second time, only once its horizon lags, and moves the records of long transactions forward. Scouting afresh at each
  lag would be quadratic in the transaction's length. Gathering all long transactions first would hold a workload that has only long ones.
- Places are numbered when they are reserved, so a slow statement holds back only its own session. Capture blocks may overlap in their keys anyway.

That capture then stopped in 1 GB, in 17.3 s against 31.7 s with no limit before, and replayed consistently. Its export differs from the old pass's.
That is expected, since events of the same microsecond are ordered by arrival, but the difference was not examined.

## Tried and undone

520d86f freed the digests' table locks with a savepoint, so that production's DDL need not wait for the pass. But a partition that is
truncated meanwhile hides only some of a transaction's rows, and their generated values would then be handed out wrongly. Running the start's digests
beside its dump was dropped on paper: a `TRUNCATE` that queues behind the digests' locks can block the dump for good.

## A saturated server

The figures above are from a paced load, in which few statements run at once. Under flat-out pgbench with hundreds of clients, a stop took 20 s and more for a million requests. It was linear in the
requests, and also in the sessions that wait, since nearly all of them queue for a few rows. A profile of 600 clients showed three such costs:

| Cost | Share | Now |
|---|---|---|
| Each commit looked at every running statement. | 84% of the stamping thread | Statements are found by the rows that they watch (`Watchlist`), and leave a list once they have nothing more to learn from it. |
| Each new snapshot tested every pending commit. | 60% of the merging thread | It is compared with the snapshot before. |
| Each snapshot's list of running transactions was decoded afresh. | most of the decoding | Equal snapshots of a block share one list. |

Reading found more of the kind, which this load does not reach: a failure looked at every open transaction, a commit at every transaction that takes a key or has deferred code, and a statement with a row limit at all later ones of its transaction.
A footprint searched its statement's text once for each key. All now do that once, or use a watchlist.

Two captures were kept with their stops killed, and stopped again by each build in turn, under a profiler. The machine has 32 cores and was shared, at load averages of 20 to 65, so the wall times are rough.

| Capture | Release 69c59b6 | Now |
|---|---|---|
| 300 clients, scale 2, 469,000 requests: whole stop | 10.1 s | 9.0 s |
| samples of the stamping thread for a million requests | 473 | 243 |
| 600 clients, scale 20, 3.23 million requests: whole stop | 73, 49, 43 s | 28, 21, 28 s |
| samples of the stamping thread for a million requests | 858 | 274 |

The stamping thread's work no longer doubles with the sessions. `capture export` of the larger capture had the same SHA-256 before and after. With statements of 240,000 keys, the stamping thread
took about 80 samples, or a second, in all.

**A saturated capture still misses 2.2 s a million.** The pass itself took 15 to 20 s, or 5 to 6 s a million, on this busy machine. A probe's answer lists every running transaction, so the raw
records themselves grow with the waiting sessions, and unpacking them is now the largest cost. Storing each snapshot as its difference from the last would end that, and was not built.
