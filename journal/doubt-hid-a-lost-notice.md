# A doubt hid a lost notice

Found by an independent model-run test of verdicts.

**How it showed.** A `DO` block that read `pg_tables` skipped an index in production and built it on the test database. The run was consistent.

**Cause.** If a doubt could explain other messages, the server's notices were not compared, and the request counted as matched.

**Fix.** They are compared, and such a request is undecidable if they differ. A remark on the run lost, since no review could accept it. The cost is one more undecidable request to review.

**Test.** `judging/doubt-hides-a-lost-notice`.
