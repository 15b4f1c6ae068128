# Reprise's settings stayed on a pooler's connections

**Found by** an independent model-run test of the clients and the gateway.

**How it showed.** PgBouncer ran in session mode with `server_reset_query = DEALLOCATE ALL`, and the application had the user of production's URL. After `up`, its clients got `search_path = pg_catalog`, and failed.

**Cause.** Reprise sets its sessions up, and trusted a pooler in session mode to reset them.

**Fix.** Before it sets anything else, it leaves a harmless setting on one server process and looks for it in that process's next session. If it is still there, the URL is refused.

**Rejected.** Resetting at each close. That covers neither `pg_dump` nor a killed command.

**Limit.** If other clients take that process ten times over, the pooler passes.

**Cost.** Two or more logins in each process's first connection through a pooler.

**Tests.** `proxy/settings-stay-on-a-poolers-connection`.
