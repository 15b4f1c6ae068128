# Defaults of custom settings in pooled sessions

The false regression was found by an independent model-run test of verdicts on PostgreSQL, and the hidden one by reading the code for it.

**How it showed.** A session reset a custom setting whose default had changed since its login, and an unchanged server gave `regressions`. And a changed default
on the test database ended as `consistent`, if code read it and only sessions from before the start ran that code.

**Cause.** The server does not say where a custom setting's value came from, so each was copied with `SET`.

**Fix.** A gateway's question resets each setting that the session may have set, and puts it back, both for its own transaction only. An older default becomes a part of the session's start-up.
A setting that only code names, and that has today's default, is not copied. Where not every user may call `set_config`, nothing is reset.

A doubt on each read after a `RESET` lost on paper: pools reset their sessions all day.

**Cost.** Two calls of `set_config` for each such setting, in each question.

**Tests.** `replay/reset-of-an-older-custom-default`, `pooled-session-resets-custom-settings` and `pooled-session-hides-a-custom-default`.
