# An open session pinned a database's or a role's default

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** A changed `default_text_search_config` of the database, or a reset default role, was `consistent` if the session was open at the start or behind a pooler.

**Cause.** A default counts as older than today's if its stored text differs from the session's value. The server respells many, such as `english`. A session's role always counted as its own.

**Fix.** The greeting names the defaults among its start-up, and a replay leaves out those that are under test. So no list of spellings is needed. A role that is the default one is not recorded, unless the session's SQL set a role.
The first try gave a false regression: a replay set the session's user again, which drops a default role.
Two independent model-run tests of the fix then found that a change to another role's default dropped a session's older one. A change now counts only for the users whom it reaches (`judging/another-roles-change-drops-an-older-default`).
A session whose routine had given up its start-up's role got that back, so such a session's role is always recorded. So is the order beside `German` (`judging/open-session-gets-its-startup-role-back`).
The same tester found that `UPDATE … SET role` counted as setting one. The first case now has such an update.

**Cost.** None.

**Tests.** `judging/open-session-pins-a-respelt-default`.
