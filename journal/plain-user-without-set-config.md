# A replay needed set_config, which production had revoked

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** With `set_config` revoked from `PUBLIC`, the replay of a plain user's session ended at its login, as `inconclusive`.

**Cause.** A restore copies that revocation. The replay called `set_config` as the session's user, for its settings and role, for the clock and for generated values.

**Fix.** In such a database it calls `reprise.assign`, which runs `SET` with the caller's rights. `SET` cuts long names short, so the setting for a column's generated values is now named by a hash.
Granting `set_config` back, or an alias of it, would have given users a right that production denies.

**Not covered.** The stand-in for a routine's own `SET SESSION AUTHORIZATION` still calls `set_config`.

**Test.** `replay/plain-user-without-set-config`.
