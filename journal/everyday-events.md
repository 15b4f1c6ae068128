# Everyday events that cost a whole capture

A trial as a new user, and seven cases taken from drivers' and extensions' issue trackers, showed that one scheduled job, large object or prepared transaction made a gap, or put every later request in doubt.
Only the chosen designs were built. The others lost on paper, for the reasons given. `docs/reference/postgres-events.md` has the rules, and `src/test/cases/events` the tests.

| Event | Chosen | What lost |
|---|---|---|
| A direct job changes the catalog | Judge it by what it leaves. Truncations come from row changes, and partitions and refreshes from the catalog's `xmin` and the commit's invalidations. Anything else is a doubt, as it is without the log. | An event trigger on production would give each command's text, but needs a superuser and changes production. Decoding catalog tuples from the log ties us to each version's layout. |
| The partition's `xmin` is a subtransaction's, as under pg_partman's exception blocks | The commit record names its children. Without the log, the attach is tried where the ID seems to end, and again as older transactions end. | Making all partitions before the run would let inserts succeed that failed in production, and fail where rows first had to leave a default partition. |
| A call commits inside | Its transactions are strays, and it is not run. | Running it whole has no place in the order, since others read and lock between its commits. Pausing it at each `COMMIT` needs its snapshots, which no probe sees. The price is that the procedure itself is untested, which the verdict says. |
| Unreadable dynamic SQL | It taints what it wrote and what it names. | Tainting nothing when it wrote no row fails where chance picks the branch. Tainting every table that it names, even for DDL alone, spreads from the partitioned table through each transaction that inserts there. |
| pg_partman counted as reaching outside | One string did that, `ALTER SUBSCRIPTION … REFRESH PUBLICATION`, which no routine can run. It no longer counts, and the run-time fence stays. | `--trust` comes after the stop has stamped the requests. |
| A refresh raced | The view alone is tainted, and is not compared unless a change reaches it. | Production's rows cannot be applied: a plain refresh is not decoded, and a view has no replica identity. |
| Two-phase commit | Both phases really run. The server's slots are objects, as connections are. | Keeping the transaction open and sending a plain `COMMIT` would pass a server with `max_prepared_transactions = 0`, and blocks the session between the phases. |
| Large objects | A table keyed by OID, with descriptors followed in each transaction. The fast-path message goes to the server as it is, between probes. | Sending the query in its place would change what the client gets. Before, any `lo_` call locked and tainted every table. |
| `xmin` as a version | Masked in results on both sides, and a check gets production's answer. | Translating IDs needs each base row's `xmin` and each subtransaction's ID, and the capture has neither. |

## What went wrong

- The first two-phase steps sent nothing: they had an argument, so they missed the path of simple queries, and the other path had no case for them. The given case still passed, since it expects a server without slots to fail. A load that has to end `consistent` found it.
- A fast-path call has no command tag, so its record never ended and the session hung.
- The result of a failed `lo_open` was read as a row, which failed the stop.

## Left open

- A direct reload of over 128 MiB is still a gap, and so is a direct job's write to a new table that is no partition.
- Row changes lack large objects, so slices run their writers again, 500 at most.
- Pairing the two phases reads the raw streams once more, and keeps about 200 bytes for each prepared transaction.

## A table whose name is computed

Unreadable code that wrote `bin_1` in production and `bin_0` in the replay gave `regressions` (`events/chance-picks-a-computed-table`).

| Option | Why not |
|---|---|
| Taint every table for any dynamic write | That was the rule before, and cost each such capture its verdict. |
| Do so only if the code names a source of chance | Chance can also come from an argument or a row. |
| Ask the test server what the statement wrote | Taints are spread at the stop, long before. |
| **Taint each table that the fixed part of the name fits** | Chosen. |

A name with no fixed part fits all, so beside such code a real change can be `inconclusive`. pg_partman's upkeep keeps its verdicts in `events/calls-that-commit-under-load`.
