# Loops, gateways and hops in a replay on PostgreSQL

Each of two test gateways ran all its sessions on one loop. On hot-row both were at a full core while 40% of the machine was idle.

Figures for 4 cores are single runs on a share of a busy machine, with the server on the same cores, so only large differences count. Figures for 32 cores are three runs on an idle
machine, on nodes that had replayed before. Syncs were on. All runs were `consistent`.

## A trace of the path

Earlier work had guessed where a run waits. This time a throw-away build logged when each step was sent and finished. From the last step, a script followed whichever predecessor had finished last.
A *hop* is the time from that finish to the next send. This is `contended`, with 64,000 statements, on 4 cores.

| On the path | How many | Two gateways of two loops: median µs | Share | One gateway of one loop: median µs | Share |
|---|---|---|---|---|---|
| Update and its commit | 2,500 | 1,452 | 57% | 1,823 | 76% |
| Read | 900 | 701 | 12% | 527 | 10% |
| Hop to another session | 3,300 | 250 | 22% | 10 | 4% |
| Hop within a session | 3,100 | 13 | 4% | 6 | 6% |
| An autocommit's own step | 2,500 | 0 | 0% | 0 | 0% |

No agent is on the path. Before the first request and after the last, a warm run spends 0.3 s, of which logins are 0.1. A first run spends 1.3 to 1.5 s.

## What each change gave

| Change | Measured on | Before | After |
|---|---|---|---|
| Know a statement without the comments around it | `shop`, share of the gateway's samples in Java for finding its shape | 42% | 8 to 10% |
| One gateway of a machine for a flat-out run, which also halved the loops here | `contended`, µs a request in the gateways, and in the loops that hear notices | 106, 27 | 66, 3 |
| A batch's steps finish as their answers come, and take no turn | `shop` and hot-row, mean hop within a session, µs | 520 and 4,100 | 470 and 3,200. The rates did not move. |
| A read that may be asked again can end a batch, and a quick one does not tell its snapshot | | Not timed apart | |

The last was first meant for the stop, as a limit that follows production's load. But it is the test server's speed that decides whether an early snapshot pays, and the gateway knows that. Old captures gain too.

## How many loops

On 4 cores, hot-row made 15,600 requests a second with one loop, 19,500 with two and 21,100 with four. A request cost the loops 26 to 30 µs in all three, so the one loop was under half busy
while it held the run up. The likely cause is that each server process which it wakes takes its core. That suggested 16 loops for 32 cores, **which was wrong**:

| Thousands of requests a second, 32 cores | Loops | Polling | Not polling | Gateway's µs a request, polling | Limit |
|---|---|---|---|---|---|
| `contended`, 96,000 requests | 1 | 27.5, 26.9, 28.3 | 25.5, 27.2, 25.8 | 54 | `graph` |
| | 4 | 20.4, 19.7, 22.9 | 18.9, 17.5, 18.5 | 247 | `graph` |
| hot-row, 359,000 from 600 sessions | 6 | 62.8, 54.5, 74.5 | 53.2, 65.1, 64.2 | 62 | `replayer` |
| | 16 | 58.7, 50.6, 63.3 | 52.0, 59.7, 59.5 | 119 | `database` |
| `shop`, 208,000 from 64 sessions | 6 | 69.3, 66.3, 81.0 | 57.5, 74.9, 74.8 | 49 | `database` |
| | 16 | 67.3, 56.8, 67.0 | 50.7, 64.2, 64.3 | 110 | `database` |

The larger number always ran first, and so on colder code. That is most of all true of `contended` with four, which was its nodes' first replay. The trial is in the commits "Try several numbers of loops in a test gateway" and the next.

A gateway now takes a loop for every eight steps that the graph lets run at once, and at most ten. That gives one, ten and six for these three. Ten was not measured. Polling stays.

## The floors, and what is left

- **`shop`** is near the server's own rate: 64 direct clients make 85,000 to 107,000 requests a second. A first replay with six loops made 59,000 to 70,000. With the final rule, first replays of a million requests made 56,000, 70,000 and 71,000 on a busy host. So the target of 75,000 is missed. Compiling costs the
  gateway about 6 s of processor time, whatever the run's length.
- **hot-row** costs a warm loop about 26 µs a request, half of it in the kernel, against 110 to 135 in the server. The Java half has no part over 5%. Whether a long run is now limited by the server was not measured.
  In a short one, each of 600 server processes meets most of 400 tables for the first time.
- **`contended`** takes 3.4 to 3.6 s, which is no gain, and about pgreplay's time. Twice its rate would be 1.6 s. The path has 2,500 durable commits and 900 reads, which take 0.9 s at a lone client's latencies. But here a commit first waits out
  another's sync, and each step wakes an idle core. Hops are a tenth of the path, so no change to the gateway can close that gap.

## Not built

- **No step for an autocommit's commit.** It costs 1 to 3 µs and no round trip. It is a request in every count, and a slice that begins between the two applies the rows there.
- **The opposite: send such a write in a block, so that only its commit waits for earlier readers.** That takes the statement, 60 to 130 µs, off a cycle of about 900. It adds a `BEGIN` and a `COMMIT` to every such write, and tests another form than the client's.
- **Notices only to a gateway that waits.** Asking takes a message too, and nearly every session of a flat-out run waits.

## Second by second

[A later trace](start-of-a-paced-run.md#the-trace) gave thousands of steps in each second of flat-out runs, on 32 cores.

| Workload | Requests | Mean | By second | Server's and gateway's µs a request |
|---|---|---|---|---|
| `shop`, new nodes | 756,000 | 66 | 21, 47, 77, 81, 86, 85, 75, 87, 87, 85 | 165, 91 |
| hot-row, 6,000 sessions | 320,000 | 21 | under 2 for six seconds, then 9, 33, 41, 54, 57, 54, 42 | 579, 141 |

`shop` reaches the rate of direct clients from its third second. A third of the gateway's time is its compilers. The rest is still several times a relay's, and was not worked on.

The 6,000 sessions are limited by the server twice. It takes 7 to 8 s to log them in, which is half of the path. Then each process runs only about 55 requests, on 400 tables that it has never seen.
