# Four ways for chance to reach a value were not followed

**Found by** an independent model-run test of false regressions.

**How it showed.** Mismatches on an unchanged server: `ORDER BY` a random column's label, a declared cursor that uses a clock, a caught error's detail with a random key, and a control on a materialized view that casts a stored `now`.

**Cause.** A label was read as a column. A cursor's query was followed where it is declared. A refused row's values counted as unused. A view's stored times did not count as chance.

**Fix.** Labels and positions are resolved. Code with a cursor is followed as code with a loop is. A detail, or a trigger's caught message, is in doubt if the row had an unknown value. A view's query goes through the same search for time words as a client's.

**Tests.** The script `mend-chance-by-name`, and `judging/control-convicts-a-view-of-a-stored-now`.
