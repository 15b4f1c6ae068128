# Warm commands for the cases

`.ci/run` took about 50 minutes on 32 cores, and the aim was 25. [An earlier entry](test-time.md) had found that most of a case is JVMs warming up,
and had left the cases' commands cold on purpose. This one reverses that. It does not reach 25 minutes.

All figures are processor seconds on four cores of a virtual machine whose other 28 were busy. The same job varied by a quarter there, so small differences mean nothing.

## Where a trivial job's time went

| Step | Cold | Of which |
|---|---|---|
| Two `initdb`s and both starts | 1.5 | |
| `up` | 2 | |
| Seven nodes, from their start to the verdict | 18 to 22 | 8 to 11 before the first command |
| `capture start`, `capture stop`, `replay` | 4, 8 and 5.5 | |

## What each change gained

| Change | By itself |
|---|---|
| Warm commands | Six leased cases, without their nodes: 19.4 s each with cold commands, and 7.5 in JVMs that had served 70 other cases. The first case in a new JVM gains nothing: 20 to 30 s. |
| Leases for 178 more cases, about 780 in all | By the table above, each saves `up`, `down` and most of its nodes' time, about 15 s. We did not run the same cases both ways. |
| Emptying a leased cluster with warm commands | Two commands of about 1.3 s each a case. Not measured apart. |
| Leased cases last and together, and more idle clusters | Not measured, since it needs a large machine. On four cores, 111 cases of mixed kinds started 31 clusters, and half of all time went to the pool. |
| Building old releases beside this one | Not measured on a new machine. One took about 30 s, during which no test ran. |

With everything counted, 134 leased cases took 18.7 s each, and 37 cases with clusters of their own took 47 s each. Both samples were chosen for their use of time, and not at random.
The earlier entry has 31 and 94 s, from other samples on a slower day. From these we expect a full run of 36 to 40 minutes. That is not confirmed: the one whole run that was begun lost up to half of the cores to its host, and was stopped.

## The design

| Choice | Why |
|---|---|
| One pool of JVMs for the whole run, lent for one command | A JVM for each case would run three commands and end before it was warm. Cases with their own cluster gain too. |
| The JVM takes its caller's descriptors, with `pidfd_getfd` | Relaying two streams loses their order under `2>&1`. Opening `/proc/PID/fd/1` again loses the file's position. |
| The launcher starts it | Its flags are then a user's, with no second list. The stop's extra flags and the class cache are not used in it. |
| The runner compares the caller's limits, namespaces, folder and start-up variables with its own | A list of unfit cases would go stale. |
| `"$REPRISE"` stays the launcher | `SIGSTOP` cannot be passed on, and every case that signals a command already spells it that way. |
| Commands that may race with a job stay cold | A faster command could slip past the window that a case aims at, and pass without testing anything. That leaves 112 cases wholly cold, beside the exclusive ones. |

What we had not expected:

- We thought that commands had no state worth resetting. `Pooling` remembers the poolers that it has checked, so a later case's refusal would have been skipped. Every static collection
  that starts empty is now emptied, found by reflection, so that a new one needs no entry.
- The check for leftover threads ended a JVM after one stop in eight. `LockGuard`'s watcher slept for up to a second after its close. It is now woken.
  Some sliced replays leave connections and threads to the process's end, and still cost a JVM.
- That check first read `/proc/net/tcp` and all of `/proc`, which on a busy machine took about a fifth of a JVM's time. It now reads only its own process.
- A shell function in the background does not ignore `SIGINT`, so that cannot tell which commands are jobs. A pattern over the case does.

The price: a bug that only a new JVM has, such as a cycle of class initialisers, now shows only in cold cases and in the tests of `reprise.cli`. `--cold` runs all the old way.

## A cheaper start for users

The trivial job, with all its JVMs cold:

| Option | Commands and nodes | Result |
|---|---|---|
| As it is | 41, 37 | |
| Loading all classes of Reprise, the driver and the grammar for the cache (d4807457) | 47, 40 | No gain, and 94 MB in place of 66. |
| Training the cache on a PostgreSQL job too (91c873e6) | 33, 35 | About an eighth, most of it in `capture start` and the nodes. Not taken yet: it adds 19 s to each build, needs a server where the cache is made, and gives gateways profiles whose effect under load we have not measured. |
| The usual compile thresholds | 52 without `up` | Worse, as [before](compiling-later.md). |
| Not compiling from the cache's profiles | 40 | No gain. |

So a stop's fixed work is unchanged for users.

## What stands in the way

A profile of leased cases in a steady state: PostgreSQL 24%, the compilers 17%, nodes' loops 16%, and idle 16%. No part is large.

- About 470 cases still start a cluster, at 20 s or more. They are the largest item.
- Each recorder's loop takes 1.4 s in a trivial job, at about 0.8 ms a wake-up. We suspect that it is still interpreted.
- An open case fails, so its cluster is ended. Keeping it would save up to 45 starts, but would hand on nodes that have met a known bug.
- The integration classes already have warm commands and the quick compiler, and were left as they are.
- Templates for `initdb` would save 1.3 s a case. A leased gateway would then see one system identifier go back in time, so we left them.
