# Telling a lost node from a busy one

Two promises pull against each other. A lost agent must stall nobody for 2 s, which wants short timeouts. And 500 agents
must run on one machine, where at the start every node is slow.

## An agent that cannot reach the recorders

Seed 101076 at f1a6460 stalled for 3.2 s, and a direct test for 9.1 s. The agent answered its polls, so it kept its lanes
until its read of a page timed out. For a while the guarantee had been narrowed to excuse this.

| Signal | Why not, or why |
|---|---|
| A page is overdue | With slow recorders every agent would lose its lanes, and the pages it had, before the next page came. |
| The gateway's lane is starved | The same, and it needs the lane in the gateways' reports. |
| A page is overdue, and two recorders have ignored a ping for 0.4 s | Chosen, and the only one built. A ping needs no disk. |

Its cost: when two recorders really are away, all agents complain and lanes move in vain. Takeovers in 8,000 seeds rose
from 13,432 to 20,232. No checkpoint can be saved then anyway.

## Two outages in a row

Seed 1000546 at 2f25353 stalled for 2.05 s. An agent was cut off for 0.9 s, answered one poll, and was cut off again, so
it got two timeouts. Shorter timeouts for all would have made the next problem worse. Instead, once the run has stalled
for 1.2 s, a poll gets 0.3 s.

## The attempt that 500 agents lost

A run with 500 agents had lost an attempt because one gateway could not reach two others, though none was disturbed. The
first guesses were a long collection and a tight timeout. On an 8-core VM with 200 agents the same message came in the first
seconds, before any request had run, while hundreds of cold JVMs fetched and offered their first pages. Four things made
that worse:

- A call that timed out after 1 s dropped its connection, even one that was still being made. A handshake takes several
  turns of both loops, so a busy gateway could answer old connections and never finish a new one.
- Each agent then connected again and offered up to 1 MiB again.
- Its lanes moved to another agent, which fetched and offered them once more.
- After 1.5 s the gateway was given up, and left out of the rest of the run. With 200 agents, one of four gateways was left.

The second and third follow from the code, and the first fits the message. They were not measured apart, and the logs of the
500-agent run were gone.

`bench/disturb-agents` on hot-row, one run each, on two 8-core VMs. Other changes landed between the rows.

| Code | Requests | 120 agents, 3 gateways: attempts, takeovers, longest stall | 200 agents, 4 gateways |
|---|---|---|---|
| 2f25353 | 12 million | 4, 359, 0.7 s | 2, 670, 1.3 s |
| A connection that is being made is kept, and a silent gateway gets 10 s | 12 million | 1, 360, 1.9 s | lost its first attempt, and was stopped |
| Agents and the coordinator wait 5 s before they connect again (eb2ab7a) | 6 million | 1, 338, 1.1 s | 1, 1,183, 8.4 s |
| Lanes stay for 5 s while a tenth of the agents are late (a23ddb9) | 6 million | 1, 91, 1.5 s | 1, 153, 1.5 s |
| d0436d8 | 6 million | 1, 269, 1.1 s | 1, 131, 2.6 s |
| 669ae69, on both VMs | 6 million | | 1, 120, 2.3 s, and 1, 89, 2.1 s |
| 9d71736 | 6 million | 1, 263, 1.4 s | 1, 92, 2.7 s |

With 200 agents, which is 25 a core, the later runs missed the 2 s and took 164 to 266 s, against 127 s at a23ddb9. Memory was nearly
full, and the cause was not found. With 15 a core, as for 500 on 32 cores, every run of 6 million took 99 to 109 s.

The runs of 6 million had 60 to 120 faults each. The first row's stalls look good because the clock for stalls starts with the first request.

The price is that a paused gateway stalls a run for 10 s and no longer for 2, and that many agents lost at once, such as a
paused machine of them, stall it for 5 s. A killed process closes its port, and is given up as fast as before.

The 5 s timeout first brought a mistake of its own. A lane that came to an agent whose call was already overdue was reported as
cut off at the next poll, so behind a paused gateway lanes moved ten times a second. Takeovers per seed rose from 2.5 to 9.4, which
no check minded. A lane now waits its own second, and they are back at 2.5.

## A large commit

One commit of 110 MB (a COPY of 11,000 rows) caused 4, 3 and 1 elections in three tries on an 8-core VM, and took up to 12 s. The
sequencer's loop was allocating arrays of that size for the log and for each of five connections, and followers suspect it after
0.95 s. Each successor then had the same entry to send.

| Option | Why not, or why |
|---|---|
| Fewer copies | It moves the size at which this starts, and a commit may be 240 MiB. |
| Heartbeats from another thread | A sequencer whose loop is stuck would never be replaced. |
| The client tells the sequencer what is coming, and heartbeats pass that on | Built and not kept, since the next is simpler. Four tries caused no election. |
| The client tells all three voters (bb67301) | Chosen. Three tries caused no election, and took 5, 2 and 1 s. The lease is unchanged, so it costs only a slower takeover in those seconds. |
