# What an index's function read or wrote was not ordered

**Found by** CI, in the variant of `index-expression-writes.sql` that has no row changes. A read overtook the insert whose index function wrote its table.

**Cause.** The catalog did not list an index's expression among the code that a write runs. Only row changes showed such a write, and nothing showed a read.

**Fix.** The catalog's `table_code` has each routine that an index, an exclusion constraint, a partition key or extended statistics depend on, also through an operator, an operator class or a domain.
The capture's own definitions add theirs. It is a list of its own: `adopt` compares the text of a table's `checks`, and a table whose entry differs between the two catalogs loses its keys.

No client sees such a routine's result, so one that only reads adds its reads and no doubt. An immutable wrapper round `unaccent` or a cast of a time leaves a write exact.
One that writes is followed whole. An insert runs it for each row. An update skips it if the new version fits in its page, `ANALYZE` samples, and a query may use the index, so those are in doubt.

Applying a row would run such a writing routine a second time, which the variants with bypassing writes showed. So such a write is a gap, is not mended, and forbids later cuts.

Casts, domains' checks and generated columns were followed already.

**Left.** An operator class's function also runs in a search, which is not followed. An index on one that reads tables or writes would be corrupt anyway.

**Cost.** A longer catalog query.

**Tests.** `ordering/index-function-writes-unseen`, `hidden-code-of-tables.sql`, `index-expression-writes.sql` without row changes, and `DoubtRulesIT`.
