# A statement that was prepared before the capture was not checked

Found by an independent model-run test of PostgreSQL's verdicts. A client prepares its statements as it connects. The test database had lost one's function, and the run was `consistent`.

A gateway knew those texts, and recorded only what was parsed while it recorded. It now also keeps what the server told the client of each named statement, and records them
behind the session's first record. Each worker records a statement once for all sessions of one user and settings, since a pool of thousands would otherwise fill the gateway's buffer in the first second.

Cost: one record and one step for each such statement. One that production could no longer prepare either, after a migration, makes a changed run `inconclusive`.
Asking production was ruled out, since that takes locks. A session that sends nothing in the window is still not in the capture.

Tests: `replay/known-statement-prepared-before-the-start`, `statement-described-before-the-start`.
