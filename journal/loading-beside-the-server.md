# Loading a slice's rows beside its server

The service below has been replaced by [one that does all of a slice's work on its database](slices-beside-the-server.md).

## The problem

32 servers were slower than 8: 107 s against 96, for 6.9 million requests of `shop`. The command loaded the row changes before every cut, which is (servers + 1) / 2 captures' worth.
[postgres-across-machines.md](postgres-across-machines.md) has that run.

Reading the code showed two more costs that grew with the slices. Each slice read the whole row log into the command to index it, and once more at its end, to find the few parts with its own commits.

## Options

| Option | For | Against |
|---|---|---|
| Parse once, and send each batch to every later server | One capture's parsing | Still 16.5 captures through one network card, at the slowest server's pace |
| An agent loads | It is idle then | An agent belongs to no test database, never talks to a server, and may have 128 MiB |
| **The test gateway loads** | It already sits beside its server and logs in there, and its heap is idle then | A huge commit could fill that heap |
| Move a slice's whole coordinator to its gateway | Also spares the round trips of its preparation | Fencing, takeover and every refusal would cross the network |

Only the third was built.

- A load is not idempotent, so it is started once and then asked about. A lost answer fails the try, which restores anew.
- A load that nobody asks about for 20 s is given up, so a killed command leaves none running.
- A gateway stops before a commit whose text takes over a 256th of its heap, and the command loads the rest. So no capture that could be cut before is refused now.
- With one test database the command loads, as before. There is nothing to spread, and its slices load side by side.
- The index of the row log is read only as far as it is asked, once in a process. It also tells a slice's end which parts to skip.

A stream's iterator pushes a whole step of a `flatMap` through the later stages. So the check of sizes would have read 2 million requests' parts ahead of the loader, and emptied the cache. It now goes one by one.

## Result

29.2 million requests on 32 servers of 8 cores, with a plan, in one run each. The old code ran on newly started nodes, and the new on nodes that had run once. The index and the loading were not measured apart.

| | The command loads | The gateways load |
|---|---|---|
| Verdict | 323 s | 159 s |
| The first and the last slice begin | 47 and 247 s | 26 and 79 s |

One server takes about 1,400 s, so 75% of linear would be 58 s. That is missed by far:

| Seconds | Go to | What would shorten it, none built |
|---|---|---|
| 26 | Finding the cuts, connecting and copying the base | Not traced. The cuts' spans are read one after another. |
| 53 | Loading the last server. On eight that takes 28. The recorders used under half of their cores. | Shorter slices for later cuts, or net changes that the stop stores |
| 78 | The last slice, where an even share is 43 | Splitting a slow slice's rest |

We had expected the gateways' loading to be nearly enough. But the last server loads the whole capture, at about 1 s a million, and replays its thirty-second in 1.5 s a million. So equal slices can give 60% at best.
