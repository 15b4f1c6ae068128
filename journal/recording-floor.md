# Where recording's cost goes

## Problem

On 32 cores the gateways took 133 to 157 µs for a request of `shop`, about three times a byte relay. [Earlier work](lean-recording.md) had found their profile flat.
But that profile showed only Java's threads. `bench/postgres-recording` counts every thread.

## The compiler

Figures are µs for a request of `shop`, flat out from 16 sessions through one gateway on four busy cores, with no class cache. Each cell has the first 10 s and the next, from one run.
The server's own time moved between 183 and 252 in these runs, so only large differences count.

| Gateway | Compiler | Workers | Of that in the kernel |
|---|---|---|---|
| As it was | 95, 32 | 109, 69 | 48, 36 |
| The quick compiler alone | 7, 0 | 112, 113 | 39, 39 |
| **Less inlining** | 31, 7 | 91, 63 | 43, 31 |
| One worker in place of two | 82, 21 | 79, 57 | 43, 30 |

So the compiler was half of a cold gateway's time. Each callback leads into `Session.advance`, and the likely cause is that most of the proxy was compiled into each of them.
My guess that the quick compiler would do was wrong: its code is twice as slow outside the kernel. The commit "Try the gateway's workers and compiler by switches" has the trial.

## On 32 cores

One run each, of 7 s after 7 s of recording, with the class cache. The host took a tenth of the processor time from the first row's `shop`.

| Gateways | `shop` direct, through gateways, recording | Workers' µs, and in the kernel | Compiler's µs | Wake-ups | `select-only` recording | Its workers' µs |
|---|---|---|---|---|---|---|
| **Less inlining, 8 workers** | 82,800; 47,000; 30,400 | 143, 72 | 0 | 1.0 | 72,000 | 88 |
| Usual inlining, 8 workers | 95,800; 52,800; 36,200 | 119, 63 | 17 | 1.0 | 70,400 | 84 |
| Less inlining, 4 workers | 92,600; 60,000; 40,300 | 113, 56 | 0 | 0.4 | 63,800 | 62 |
| The same, polling for 100 µs | 104,000; 62,500; 44,000 | 120, 63 | 0 | 0.3 | 64,000 | 62 |
| Less inlining, 2 workers | 96,700; 58,000; 37,600 | 96, 51 | 0 | under 0.3 | 39,700 | 50 |

- Less inlining ends the compiling within seconds, and gains no rate: 37% against 38%. Its warm code costs about 5 µs more a request of `select-only`. It stays for the sake of cold gateways, which only the runs on four cores compare.
- Four workers take `shop` to 44%, and `select-only` from 57% to 46%, since they are full. So no fixed number is right, and eight stays. Filling workers by their load is not built.
- **The floor is the hop.** Gateways that record nothing leave `shop` 55 to 65% and `select-only` 76%, which are the aims for recording. Seven tenths of their time is the kernel's.
  Probes and decoding then add 100 to 120 µs in the server, and recording about 65 in the gateways.
- `depot` recorded 12,700 and then 8,200 requests a second in one capture, against 12,300 directly. So its fall from 100% to 77% between two releases is within the swing of one run. Why it swings is not known.

## The probes

These are the server's own durations of Bind and Execute, from `log_min_duration_statement`, for 11,000 requests. Logging inflates them all.

| Statement | Runs | Median µs | Share, leaving out commits' syncs |
|---|---|---|---|
| The clients' own | | | 72% |
| A transaction's first probe | 8,950 | 27 | 12% |
| The probe behind a Bind, with its tables | 7,500 | 19 to 26 | 7% |
| Sequences | 2,850 | 27 to 46 | 5% |
| Other probes | 4,800 | 16 to 21 | 4% |

## Which probes could go

| Idea | Why it was not built |
|---|---|
| A neighbour's last probe in place of the first | It is exact, but widens the time in which no commit may land to a whole round trip. At thousands of commits a second most reads would run again. |
| The snapshot from row changes and the clock | Commits become visible in another order than they are logged. |
| Let a missed read stand, and have the replay find its place | It would end all second runs. The replay must then try each place that the probes allow. |
| Run a lone plain read under REPEATABLE READ, with one probe | It never misses. But its snapshot would come ahead of its locks, so it needs `BEGIN`, `LOCK` and `COMMIT`, and `LOCK` can fail or wait where the read would not. |

## Overloads

A brief read runs again after a miss, which is harmless only while `round` or `+` is the built-in one. No function tells that without reading the catalog.
A look in every read would be a third probe, and one before every second run a round trip. So one brief read in every 10 ms carries the look in its own flight, and its answer comes ahead of the rows.
Code can thus still run twice in its first 10 ms. The test is `proxy/overload-made-past-the-gateway`.

A later review found two longer windows by reading. Where not every user may read the catalog, no look was ever sent. Reads there now wait for their probes, and run once (`proxy/overload-where-the-catalog-is-closed`).
And a read with no look may wait for a lock for any time, and then bind to code that is made meanwhile. `proxy/overload-made-between-two-looks` shows that, and is open. These ways to close it lost on paper:

| Option | Why not |
|---|---|
| A look before each second run | Besides its round trip, the first run's rows would have to be kept whole, and shown after their Sync. |
| A constant `'now'` in the probe, which changes when the server parses it again, as after any new operator | It is free in a pooled session. But it says nothing of functions, and a new session would need a look for each first read. |
| A look in each read that names a function | Operators would stay open, and nearly every read has `=`. |
| Let a missed read stand | This is the real fix, as above, and needs the replay to find each such read's place. |
