# The simulator

## What it had to be

Fault tests on real processes take tens of seconds each and never repeat an interleaving. Ten thousand whole-cluster runs
need something thousands of times cheaper, whose failures come back from a seed. So the real node code runs on one thread
over a queue of timed events, behind the same `Env` as in production.

## Choices

- **Links are TCP, not datagrams.** A partition holds data back and later delivers it in order, or resets a link that was
  stalled for seconds. Dropping single messages would test failures that cannot happen, and miss the one that does: an old
  connection's data arriving after a new one's.
- **A kill is not a power loss.** After a kill, unsynced writes stay readable but are still not durable, so a node that
  trusts what it reads at start-up is caught by a later power loss.
- **Input arrives at an offset, cut anywhere, and is overwritten after the call**, so a receiver that keeps the array fails at once.
- **A queued task costs 1 µs.** At no cost, logic that yields in a circle would stop simulated time.
- **A fork is a loop of its own.** At first it was the same loop, which did while loops talked only by sockets. A replay's loops share a
  cache and a queue. So a task from another loop takes about 20 µs, a loop loses its core for some milliseconds now and then, and a fault
  stalls one loop for seconds. A loop that uses another's timers or links fails the seed.
- **Only `Halt` counts as a crash.** Treating every escaped disk error as one would have been less work for node logic, but
  would hide the nodes that die of a full disk by accident.
- `HostTest` runs the same random calls on the real disk and the simulated one, and compares what can be seen.

## What it does not show

Forked loops and offloaded work run on the one thread, so a race inside a task is invisible. Work takes no simulated time, so a
loop that blocks is too. There is no TLS and no handshake. Creating, renaming and deleting are durable at once, as the
real disk makes them. A one-way cut lets the other direction flow for ever, where real TCP would stall for want of acknowledgements.

## Speed

One thread of a shared 32-core VM under a load of 41, after warm-up: 3.4 to 4.3 million serial calls a second between two
machines, and 22 to 29 ms to boot the default 17 nodes and run them idle for a simulated minute.
