# Floats that reached a sum through variables counted as exact

**Found by** a model's reading of the code. A routine's `sum(rate / kg)::text`, with `rate` a float parameter, was a mismatch once the rows lay in another order.

**Cause.** A variable had no known type. Such a sum was in doubt only if the client's result had a float column.

**Fix.** `FloatVariables` knows which variables, parameters and fields may hold floats: from the catalog, declarations, `%TYPE`, a trigger's row, a record's query and `USING`.
To doubt every sum over a variable would have hit ordinary routines. A variable of a composite type counts as a float whole, since the catalog lacks its fields.

**Cost.** Such sums are now in doubt. **Tests.** `sums-through-variables.sql`, and `DoubtRulesIT`.
