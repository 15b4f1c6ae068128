# Bounded caches

Several caches of what was read from a statement's text emptied themselves when they were full. A workload with some one-off texts then
reads its common ones again and again.

## Options

The figures are a thread's processor time for one look-up in the gateway's cache of statements, which holds about 5,200 texts of this
length. Each is the median of three JVMs, from the best of six rounds in each, on a shared machine. Texts are drawn uniformly.

| Workload | A map that empties itself | Caffeine |
|---|---|---|
| 50 texts | 20 ns | 22 ns |
| 2,000 texts | 33 ns | 39 ns |
| 2,000 texts, and 10% one-off ones | 3,780 ns | 2,620 ns |
| 8,000 texts | 13,540 ns | 8,660 ns |
| The first look-up in a JVM with no class cache | 61 ms | 145 ms |

A hit costs a few nanoseconds more, and a full cache a third less. The gateway loads the classes off its loops, in the warm-up before a
capture. No end-to-end run was made for so small a share of a request.

## Decision

The caches of analysed statements in `postgres` come from `Caches`, which gives Caffeine no thread of its own. Their limits are as before.

These still empty themselves:

| Where | Why |
|---|---|
| The store's `SqlEngine` and `SharedPlans` | Three maps share plans under one limit in bytes, and a statement's plans grow after it is entered. To evict from one map would free nothing. |
| Those, and the agents' `ShapeNames` | They run in the simulator, where a seed must give one run. Caffeine admits some entries at random, against hash flooding. |
| Sets and maps keyed by a 64-bit hash | They hold primitives. A node and a boxed key for each entry would cost more than a rare refill. |
