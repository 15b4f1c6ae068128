# The reason for an added lock wait quoted a row

**Found by** an independent model-run test of rights and secrets.

**How it showed.** `junit.xml` and reports without values had a whole row of a `COPY`.

**Cause.** The server's context went into the reason unmarked.

**Fix.** Each line counts as a value, unless it has one of a few forms that name only objects.

**Tests.** `security/lock-wait-puts-a-row-in-junit`.
