# Prepared statements stalled clients at a start

**Found by** an independent model-run test of the gateway. With 80 sessions of 500 statements each, a `SELECT 1` waited for 14 s.

**Cause.** Each session's greeting read all its statements on the loop, and again for each `application_name`.

**Fix.** Each text is read once, off the loop, while the start asks sessions for their state. Sessions that differ only in their name count as alike.

**Cost.** A start takes as much longer as that reading does. A session whose statements are still unread waits for them alone.

**Tests.** `EarlierStatementsTest` counts the reads. The original case compares times, so it was run and not kept.
