# Without row changes, an index function's write is not ordered

**Found by** CI, in the variant of `index-expression-writes.sql` that has no row changes. A read overtook the insert whose index function wrote its table.

**Cause.** The catalog does not list an index's expression among the code that a write runs. Only row changes show such a write.

**Open.** No fix was built. Adding the expression to a table's `checks` would be small, but `adopt` compares that text with a capture's, so earlier captures' clones would be refused. It needs a field of its own.

**Tests.** `ordering/index-function-writes-unseen` is expected to fail, and the script's variants without row changes are left out of CI's share.
