# The age of a capture window

## Problem

A gateway dates its requests from the window's start, which it learns as an age in the store's first answer. A sequencer
that had not opened the window took that age from two wall clocks. Seeds 400809 and 607743 at f1a6460 hung in a paced
replay, each after a clock jump on a voter, an election, and a gateway that joined only then.

A direct test confirmed the cause. With the voters' clocks five hours ahead, a request at 8 s was dated 18,008 s. With
them five hours behind, one at 15 s was dated 0.

## Options

| Option | Why not, or why |
|---|---|
| Bound the age by the gateway's last snapshot outside the window | It was in place. A gateway that has served nothing has no such snapshot. |
| Each voter notes when it applied the window's record | No new record, but a voter that restarts an hour in would say 0. |
| Log the age, and go on from the last one logged | It loses every election's 1 to 1.5 s. |
| Both of the last two | Chosen, and the only one built. Each record is a lower bound, and a voter keeps the best that it has seen. |

The age is now never too great, which is the side that makes a replay wait. It is too small only by an outage across which
the new sequencer restarted. The cost is a record of about 10 bytes five times a second during a capture. Older logs have
no such record and open as before.
