# The recorders' files

## The problem

A full capture and its plan are about 50,000 durable blobs and 400,000 recomputable ones. A recorder must restart quickly
on that, tell a torn tail from damage, and move tens of gigabytes in a minute.

## Choice

Headers between the blobs would need one sync for each group, but a restart would seek to every blob, and a torn body
behind an intact header would look like a confirmed blob that was damaged. A separate index file costs a second sync for
each group. In return a restart reads one small file for each segment, and a durable blob is indexed only once it is
whole. No client waits for these syncs, so we took the index. The other layout was not built.

A deletion is an empty file, which needs no data block on a full disk and has no byte to flip.

## Measurements

`RecorderBenchmark`, 1.28 GB a phase, three recorders and the client on one 32-core VM with one disk. The machine was
shared, with a load average of 35 to 43. Rates are of payload, for all three together, in two runs.

| Phase | MB/s |
|---|---|
| durable put, 400 KB, three copies | 588, 712 |
| get, 400 KB, cached | 2,674, 3,129 |
| verify, reading three copies | 2,911, 2,961 |
| recomputable put, 20 KB in batches of 8 MB, two copies | 1,207, 1,286 |
| get, 20 KB, cached | 2,346, 2,402 |

We expected one event loop to be the limit, and had a second port in reserve. At these rates the full plan's traffic takes
under half a minute, so each recorder keeps one loop.

With 50,000 durable and 570,000 recomputable blobs in the vault (load average 50), a killed recorder served after 0.7 s
and had caught up after 1.3 s. A wiped one copied the 50,000 blobs of 8 KB in 13.5 s.
