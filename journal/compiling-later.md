# Compiling only code that stays hot

A capture and replay of two statements took 57 processor seconds, and two thirds of them went to the JVMs' compilers ([test-time.md](test-time.md)).
Each process compiled its start-up code twice over: class loading, lambdas, TLS, JSON and the command line. Users paid that with every command, and the tests 700 times a run.

## Options

One small job on PostgreSQL: `up`, start, stop, replay, `status` and `down`. It ran on four cores of a busy machine, with the flags in turn. These are processor seconds of two runs each.

| Flags | Commands | Nodes | All |
|---|---|---|---|
| As before | 29.7, 30.4 | 27.4, 26.4 | 57 |
| No early compiling from the class cache's profiles | 26.3, 26.7 | 20.4, 19.9 | 47 |
| **All thresholds times 5** | 20.6, 19.7 | 16.4, 14.2 | 35 |
| Times 3, and no early compiling | 17.7, 17.1 | 15.1, 13.2 | 32 |
| Only the optimising compiler's thresholds times 5 to 6, and no early compiling | 18.3, 18.7 | 14.5, 16.0 | 34 |
| Times 5, and no early compiling | 17.3, 16.2 | 13.3, 11.9 | 29 |
| Only the quick compiler (one run, on a quieter machine) | 16.8 | 14.8 | 32 |
| No early compiling, and no bytecode verification (one run) | 26.6 | 22.0 | 49 |

We chose the one flag, `-XX:CompileThresholdScaling=5`. The profiles stay, since planners and a store's failover [gain by them](planning-speed.md). Wall time hardly moved, as compilers run beside the work.

## What it costs under load

We had put this off, for fear that hot code would stay slow for longer. But at 25,000 requests a second, code that runs once a request reaches the higher threshold within a second.

`bench/postgres-job shop --seconds 8`, with cold nodes, and `bench/verdict hot-row 3000000`, on 32 cores, old and new in turn:

| | Before | After |
|---|---|---|
| Time that the host took away, core-seconds | 26, 29, 87 | 3, 164, 6 |
| Recording, % of direct | 46, 39, 44 | 41, 37, 42 |
| shop's replay, requests/s | 51,400, 47,300, 44,000 | 58,200, 34,200, 55,400 |
| Nodes' µs a request in it | 173, 180, 187 | 125, 220, 139 |
| shop's time to verdict, s | 30.0, 29.0, 29.7 | 25.9, 30.6, 27.1 |
| The store's time to verdict, s | 23.7, 21.0, 22.5 | 21.6, 25.4, 21.4 |

The host's noise is larger than any difference, and the two quiet runs fell to the new side. So this shows no gain under load, and no clear loss.
Recording's share is lower in each pair, though the gateways' time for a request is not (154, 179 and 158 µs against 154, 215 and 157).
