# Timings that survive the command

## The problem

The coordinator saved its histograms every 30 s, and its marks twice a second. So a killed command lost up to 30 s of latencies, and a resumed run
of less than that had none from before the kill. `compare` judges totals and rare statements, so missing samples can change its answer.

## Options

| Option | Why not |
|---|---|
| Save the histograms with every checkpoint | That is sixty times the bytes, and a run's blobs are never deleted one by one. |
| Put the raw samples in the checkpoint | At 12 bytes a request that is about 2 GB for 180 million, for good, and listing mismatches reads every checkpoint. |
| Resume from the checkpoint that goes with the histograms | Gates would have to keep 30 s of results, and a run may only be 4 million requests ahead of what is saved. |
| **Write the raw samples beside each checkpoint, and delete them with the next histograms** | Chosen. |

The samples are not synced, so that they do not compete with the test store's commits on a shared disk. They only have to outlive the command.
A batch is written before its checkpoint and bears its number. A successor adds those up to the last checkpoint, and saves the sum before it goes on.
So a batch whose checkpoint was never saved is not counted twice. `ReplayTest` counts the samples after killed and paused coordinators.
One that woke after its successor had finished left a batch behind, so a coordinator that was replaced now deletes its own.

The cost is one more call for each checkpoint, and two unsynced copies of its samples. Tries at slices are never resumed, and write none. The samples were 12 bytes a request at first, and are now [counts of equal latencies](around-the-gate.md#timing-the-pipeline-alone).
