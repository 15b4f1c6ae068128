# What no list named was exact

**Found by** an independent model-run test of false regressions.

**How it showed.** Unchanged servers gave `regressions` for a sum of `acos`, `GROUP BY` on a domain over `numeric`, `ST_ClusterDBSCAN`, and `statement_timestamp()` beside a routine with that name.

**Cause.** Short lists named the functions that give floats, the loose types and the windows that count rows. A routine of the database's own hid any stable built-in of its name.

**Fix.** The catalog now has the signatures that matter, also an extension's and a user's, and resolves domains to their last base type. A stable built-in, a window function and an extension's type are exact only if they are listed. A call keeps a built-in's doubt if that takes as many arguments.
The server's own signatures were chosen over a stored list, since they cover every version and extension.

**Cost.** A catalog is 65 KB larger, and takes about 17 ms more to read.

**Left.** Types are not inferred through variables. So a routine that sums floats from its own variables, and shows them as another type, is still taken as exact.

**Tests.** `BuiltinsIT` fails on a stable function, operator, aggregate or type that is not classified. Also `DoubtRulesIT`, the script `loose-types`, `judging/own-routine-hides-a-built-in` and `judging/map-tiles-in-another-order`.
