# An index that looks up a constant failed the start

**Found by** an independent model-run test of recent fixes.

**How it showed.** A superuser got "permission denied for table statuses" where all may create in `public`.

**Cause.** Whoever may create in the schema of any object that a body names counted as able to overload it. The query ran as such a role, which could not read the table.

**Fix.** A type or table that is named with its schema, and not like a call, cannot be overloaded. Only its owner and that of its schema count.

**Left.** If the body names the table without its schema, or calls a function in the open schema, the query still runs as the lesser role, which needs SELECT on the table.

**Tests.** `security/index-that-looks-up-a-constant-fails-the-start`.
