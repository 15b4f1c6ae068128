# An index that looks up a constant failed the start

**Found by** an independent model-run test of recent fixes.

**How it showed.** A superuser got "permission denied for table statuses" where all may create in `public`.

**Cause.** Whoever may create in the schema of any object that a body names counted as able to overload it. The query ran as such a role, which could not read the table.

**Fix.** A type or table that is named with its schema, and not like a call, cannot be overloaded. Only its owner and that of its schema count.

**A bare name** failed in the same way. It now gets a temporary view, which the server finds first, so the path needs no open schema and the query keeps the URL's rights. Lending the lesser role that table would have let it read those rows.

**Left.** If the body calls a function in the open schema, or the function has a `SET` clause and a bare name, the query still runs as the lesser role, which needs SELECT on the table.

**Tests.** `security/index-that-looks-up-a-constant-fails-the-start`, `indexed-function-names-a-table-bare`.
