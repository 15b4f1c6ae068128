# A session's record pinned its server's defaults

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A changed default of the test server was `consistent` in two ways:

- `app.rate` came from `postgresql.conf`, and the session was open at the start or behind a pooler.
- A client behind PgBouncer asked for `DateStyle=ISO`, as pgjdbc always does, and the test server had another order of day and month.

**Cause.** A gateway asks such a session for its settings, and a replay sets them again. The server does not say where a custom setting came from, and shows `ISO` as `ISO, MDY`. Both counted as the session's own.
By reading, so did an extension's setting that code names, and a default that a pooler had set back after an earlier client.

**Fix.** `OwnSettings` takes out what the session has of its server:

- a custom setting that has the value of a new session, and is at its own default, unless the session's SQL or start-up names it
- the order in `DateStyle`, if it is the server's and the session never named one
- behind a pooler, a new session's settings that equal the server's, and that it did not ask for

The server lists an extension's setting, so that counts only if its source is the session.

A first fix put the pooled client's `ISO` into the replay's start-up, where it outranks a database's own order. An independent model-run test of the fix found that false regression. It is now given by `SET`, as the pooler gives it (`judging/pooled-jdbc-client-loses-the-databases-date-order`).
The same test found that it also dropped such a setting from the session's older defaults, which was wrong if its role had got another since. Those stay, and [give way only to a change under test](bug-open-session-pins-a-respelt-default.md) (`judging/open-session-loses-an-older-custom-default`).

**Limit.** A routine that sets a custom setting to just the server's value before the start cannot be told from one that did not run. If the test server has another value, that session gets it.

**Cost.** One more query at a start. Not timed.

**Tests.** `judging/open-session-pins-a-servers-custom-setting` and `judging/pooler-pins-the-date-order`. Each also has a session that did set the value, and must keep it. `judging/open-session-pins-an-extensions-setting`. All three failed on 79ff76b.
