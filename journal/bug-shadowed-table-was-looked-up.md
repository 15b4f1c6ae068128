# A shadowed table was looked up

**Found by** an independent model-run test of the ordering. A join was answered from the lasting table's rows, where the session meant a temporary one.

**Cause.** `SELECT … INTO` was not read as a definition, nor was a transition table's name, nor `CREATE TEMP TABLE IF NOT EXISTS` in dynamic SQL.

**Fix.** Each takes the name's keys and look-ups away.

**Tests.** `ordering/select-into-temp-shadows-a-table`, and a pair in `objects-in-order.txt`.
