# A pooled session lost settings from before the capture

Found by independent model-run tests of recording and of verdicts on PostgreSQL.

**How it showed.** A session that was open at the start read other rows, or failed, on an unchanged server.

**Cause.** PostgreSQL lists no custom settings, so a gateway asks for them by name. It left out those that were set for one transaction, which stay defined and
empty, those that code only sets, and those with a computed name. It also took each session to have today's defaults, though `ALTER DATABASE … SET` applies only at a login.

**Fix.** A gateway remembers local settings too. `SettingNames` adds the names that code sets, those in defaults, checks and triggers, and the constant words that code
passes to a routine which computes a name. The start asks every open session, and copies each setting whose default differs from what the session has.

Copying every setting that came from a default lost: it would hide a default that the test server changes.

That left three holes, which a second fix closed:

- An older default was given with `SET`, so `RESET` led to today's. It is now a part of the session's start-up.
- Settings that only a superuser may give, and custom ones, were not compared with their defaults. Those that alter results now are.
- A computed name that no code spells out cannot be asked for. If a session may have one, its reads of names that are not known are in doubt.

A default that is an amount, and only changed its value, is not copied. It alters no result.

**Cost.** Outside a capture, a gateway reads each Bind of a `set_config($1, …, true)`. Each start asks idle sessions too, and the question reads the database's defaults.

**Tests.** `replay/pooled-session-has-an-older-default`, `replay/earlier-set-local-leaves-an-empty-setting`, `setting-from-a-function-before-the-start`, `pooled-session-loses-its-tenant` and `pooled-session-has-unnamed-settings`, and `replay/pooled-session-resets-a-setting`.
