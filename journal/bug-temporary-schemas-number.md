# A temporary schema's number was a regression

**Found by** an independent model-run test of the last release.

**How it showed.** `current_schemas(true)` gave `pg_temp_23` in production and `pg_temp_4` in the replay.

**Cause.** The function was listed as exact, whatever its argument. The number is that of the session's slot.

**Fix.** `current_schemas(true)` is in doubt, and so are `current_schemas(false)` in a write and `TG_TABLE_SCHEMA` for a temporary table. `current_schema` and the like are common and nearly always exact, so they are in doubt only if their result shows such a name.

**Tests.** The script `temporary-schema-in-results`, and `DoubtRulesIT`.
