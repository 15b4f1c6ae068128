# A reset to a default that the capture lacks

**Found by** an independent model-run test of verdicts on PostgreSQL. The first fix left this part open.

**How it showed.** `PUBLIC` could not call `set_config`. A pooled session reset a custom setting whose default had changed since its login, and an unchanged server gave `regressions`.

**Cause.** A gateway needs `set_config` to learn such a default, so the replay used today's.

**Fix.** The gateway lists the settings whose defaults it could not ask for. A request that may read one is in doubt from a reset until the next `SET`.

Asking with `SET LOCAL … TO DEFAULT` lost on paper: it needs a statement for each name, and only the server knows some of the names.

**Cost.** On such a server a regression in those reads is undecidable, even if the default never changed. Only sessions from before the start are affected.

**Tests.** `replay/reset-without-the-right-to-set-config` and `setting-is-set-again-after-a-reset`.
