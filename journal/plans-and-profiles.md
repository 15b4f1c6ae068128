# Saying why a statement is slower

**Problem.** In a trial with `random_page_cost=40`, `compare` named the slower statement and nothing else: no request, no plan and no buffers. By then run A's server has been changed, so each run must store what explains it.

## Where plans come from

None of the losers was built or measured. Each fails on inspection.

| Option | Result |
|---|---|
| `auto_explain` | It needs a library and the server's log, which a managed service may withhold, and it changes the timing. |
| `EXPLAIN` in the session, beside the request | It has the exact state, but changes the timing, and an error would end the transaction. |
| The command reads requests from the capture afterwards | A session's `SET`s may lie anywhere before the request, so it would read the whole capture. |
| **Gateways keep examples with their sessions' `SET`s, and explain them after the verdict** | A request costs a map look-up, a hash and three comparisons. The logins, rewrites and fences are the replay's own. |

Run A cannot know which request will be slow in B. So both keep the six requests whose IDs hash lowest, and production's slowest. Each adds its own slowest, for a plan that only one request in fifty gets. A's plan is then for another request, and says so.

- `EXPLAIN` with parameters always plans for their values, while a prepared statement may have run a generic plan. So it is bound six times, and `pg_prepared_statements` tells which the server chose.
- The text format prints a CTE's name without quotes. One apostrophe there would turn `--no-values` inside out. So plans are read as JSON, and each condition is masked by itself.
- A first version used `||` on the session's search path, which a user could overload. It also tried a refused password a second time.

## The server's figures

`EXPLAIN ANALYZE` would give buffers anywhere, but it would execute requests on the run's last rows, once and with a warm cache. `pg_stat_statements` has the mean of the real executions, and `EXPLAIN VERBOSE` gives the ID that joins the two.
`pg_stat_database` counts Reprise's own reading of every table too, so only its temporary files are used.

Waits are sampled once a second, each time over a new connection, so that nothing is left to close if the run is lost. That cost to the server was not measured.

## Verdicts

A result's reason is put together in about thirty places, and stored runs have it as one text. So the list under a verdict is only a layout of that text, with advice chosen by its words. A cause that matches none gets general advice. Typed reasons would be better, and were not built.

What drivers ask is a list of names, stored with each run like a user's own. Accepting every read of the catalog would hide a migration's effects. ActiveRecord's entries were written from memory, and not tried against it.
The JDBC driver's `getTables` and `getColumns` are not on it, since their text changes with each release and argument.
