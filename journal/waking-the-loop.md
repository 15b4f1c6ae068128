# Whether an idle loop sleeps or polls

## The problem

A replay's critical path is millions of serial steps, and each is a few hops between threads: gateway to store, store to
its disk thread, and back. Measurements from before this project put a loopback round trip at 60 to 70 µs when threads
sleep and 8 to 12 when they poll, so the time goes to waking threads, not to the work.

## Options

`HopBenchmark` (in the tests) runs each step serially for 2 s between two loops of one JVM. All figures are means in µs,
from a 32-core VM that other builds were using (load 17 to 22). "Crowded" pins the benchmark to four cores together with
four busy shell loops. Each cell is one run, and a range is two.

| Loop | Round trip | Offload | 100 µs timer | Write and sync | Crowded round trip | Crowded write and sync |
|---|---|---|---|---|---|---|
| Always sleep | 37 to 78 | 58 to 63 | 183 to 184 | 163 to 233 | 112 | 202 |
| Poll and yield (bd2cfe6) | 11 to 14 | 2 | 101 | 148 to 149 | **1,850** | **2,060** |
| Poll without yielding (bd2cfe6 with `onSpinWait` for `yield`) | not run | not run | not run | not run | 637 | 484 |
| **Poll and yield, and rest after a slow yield** | 16 | 2 | 101 | 117 | 44 | 205 |

The first guess was that yielding makes polling harmless, since the loop gives way to any thread that wants the core.
It is harmless to the others, but the loop then waits out their whole time slice (about 4 ms here), where a sleeping
thread would have been woken ahead of them. That made a crowded round trip 16 times slower than never polling, and 500
agents on one machine are such a crowd. Not yielding was better, and still 6 times slower than sleeping.

So the loop times its yields. One that takes over 1 ms shows a crowd, and the loop then sleeps between inputs for 50
times as long as it lost, which bounds the loss to about 2% of the time. It also polls only while inputs keep arriving
within the window, so an idle node uses no core.

The window was 200 µs in the uncrowded runs of the second row. It is now 500, by reasoning and not by measurement: a
gateway that waits for a synced commit would otherwise fall asleep just before the answer.

The write column hides a gain that was not designed: the disk pool's threads spin briefly before they park, so
back-to-back work finds them awake. Work that comes at longer intervals still pays for that wake-up.

## Why the loop is our own

Netty's `ManualIoEventLoop` does the I/O and the timers, and we call it. That gives a definite end of turn, at which each
link is flushed once however many messages it was given, and lets tasks from the loop's own thread skip the concurrent
queue.
