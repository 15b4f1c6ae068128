# A job's fixed time on 2,000 tables

A verdict a minute after the stop needs a small fixed cost. We ran ten requests on 2,002 nearly empty tables with 3,300 foreign keys and 333 views, and sampled the commands' stacks once a second.
Each figure is one run, on 32 cores that other work kept busy, so only the large differences count.

| Seconds | Before | After | Where it went |
|---|---|---|---|
| `capture start` | 66 | 40 | Analysing a write to each table 13, then 3. Scans 33, then 20. The trial restore 12, then 10. |
| `capture stop` | 31 | 28 | Scans, nearly all |
| `restore` | 22 | 19 | `pg_restore`. Not changed. |
| `replay --no-restore` | 45 | 20 | One catalog query 20, then 1 |

## What each change gained

- **The replay's search for triggers to rewrite was quadratic.** Its own fences give each table a trigger with a condition, and for each of those the planner read all of `pg_trigger`. It now looks each up by the index.
- **The start analyses tables on all cores.** That is the same work, in a quarter of the time.
- **A scan's checks are planned once.** All readers share one session that sees the present catalog, and ask it about six questions for each table. `pg_stat_statements` showed only 2 s for them, since it leaves out planning.

| Milliseconds for one table | Planned each time | Generic plan |
|---|---|---|
| Who could put code in the scan's way | 5.2 | 1.7 |
| Whether its name and code are unchanged, two or three times | 0.7 | 0.3 |
| Its versions | 1.7 | 5.6, and 0.9 once `pg_class` is read by its index |

The plans are generic only while pieces are read. The same query is also asked of all tables at once, where a plan for ten would be quadratic.

## What stands in the way

We expected the scans to take a third of their time, and the stop's hardly moved. Readers still queue for the shared session, whose round trips were slow on the busy cores.
A session for each reader would double the connections to production. One check for many small tables would widen the gap between a check and its query, which [matters](code-made-behind-the-snapshot.md).
A follower's verdict does not wait for the stop's scan of decoded tables.
