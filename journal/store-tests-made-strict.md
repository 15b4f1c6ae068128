# The store's tests that had been loosened

**Found by** a model-made review of the tests' history.

| Test | What had changed | Now |
|---|---|---|
| `SmallHeapsTest` | Its two lost attempts came only with an election. | Each also runs with the sequencer cut off from the command and the agents, and demands the same term. The product passed. |
| `DifferentialIT` | Any two errors about data counted as equal. | PostgreSQL must give the store's error on one of the table's rows alone. That holds for all 6 such statements in 20,000. |
| `TicketsUnderFaultsTest` | It tested calls that a replay no longer makes. | It already goes through a replay's loop. 05d9e1f only made it name its attempt. |
| The simulation's limit on a hang | A paced run gained its due length. | Kept. The old limit was wrong: 200 s at speed 0.3 are due to take 667 s, and it allowed 300. Every other command, and a run at `max`, has the old limit. |
| The soak's reads of a plan | It plans again after two lost disks, and reads again for 20 s. | Kept, and seeds 34, 35 and 41 were not run again. The old test demanded that a plan is always readable. A plan can be recomputed, so it has two copies, and a command builds it again and does not wait. |
| Two mutants that 150 seeds missed | They were never committed. | Not restored: nothing says what they changed. |
