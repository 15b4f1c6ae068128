# Everyday dynamic SQL put every later read in doubt

**Found by** a model's review of changed tests. A changed setting gave `inconclusive` behind an audit trigger that takes its table from `TG_ARGV`, or a function that makes a partition.

**Cause.** The trigger's command could not be read. The function's taint was bounded only if nothing but partitions changed in the whole capture, which any migration undid.

**Fix.** `TG_ARGV` is read from the table's triggers, and so is a text variable that is set in one place. Code whose only schema changes make, attach or detach partitions, or make indexes, is bounded whatever else changed.

**Left.** A write to a table whose whole name comes from a parameter or a row still taints every table, since a replay may compute any.

**Cost.** None. **Tests.** `slices/dynamic-sql-before-a-planted-change`, `dynamic-trigger-beside-a-planted-change` and `dynamic-sql-from-arguments.sql`.

**A first try** gave the new reader only to the main analysis. The search for a mended write's open columns then missed those of an `EXECUTE`, which `row-changes/mend-of-a-write-in-execute` caught.
Both now build one context, which also has the float variables. `mend-through-variables.sql` holds that.
