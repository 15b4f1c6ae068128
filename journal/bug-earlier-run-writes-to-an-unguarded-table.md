# An earlier run writes to an unguarded table

Found by an independent model-run test of resuming.

**How it shows.** A paused test gateway woke during the next `replay --no-restore`, and ran a write of the earlier run.

**Cause.** Only triggers fenced such sessions, and a table that the test URL's user does not own has none.

**Fix.** Preparing first withdraws the earlier token, which an attempt's first login on each loop checks. If any table or the schema is unguarded, it then ends the sessions that began since the database's first replay, and waits for them to go.

**Cost.** No session can see another's token, so a user's own session that began since then is ended too.

At first [later logins skipped that check](bug-earlier-run-opens-a-session.md).

**Tests.** `replay/earlier-run-writes-to-an-unguarded-table`.
