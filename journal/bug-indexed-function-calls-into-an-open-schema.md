# An indexed function that reads a table and calls into an open schema fails the start (open)

**Found by** a model-made review of the fix for a table's bare name.

**How it shows.** `capture start` fails with "permission denied for table statuses", under a superuser, where all may create in `public`.

**Cause.** The planner runs the function. A lesser user could overload the call within it, so the query runs as that user, who may not read the table.

| Weighed, not run | Why not |
|---|---|
| Lend that user the table through a temporary view | An overload could then read its rows. |
| Lend the called function as a temporary one | The server never looks for functions in `pg_temp`. |
| Refuse when that user lacks a table that the body names | Bodies are read by their words, and most are never run for a plan. It would refuse starts that work. |

**Tests.** `security/indexed-function-calls-into-an-open-schema`, which is expected to fail.
