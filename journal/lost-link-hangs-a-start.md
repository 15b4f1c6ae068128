# A silently lost connection hung a start or a stop

**Found by** an independent model-run test of recording, as a lead. A relay dropped one connection and told neither end. `capture start` never ended.

**Cause.** Nothing limited a wait for the server. TCP's keepalive begins after two hours, and a proxy answers it anyway.

**Fix.** `LinkWatch` sees that one read or write has stood still, and asks the server about that session over another connection. If four answers in a row say that it is gone or waits
for its client, the watch ends both sides, and the command tries again. For `pg_dump`, standing still means no output and no processor time. It covers the slot's two ordinary connections too.

| Not taken | Why |
|---|---|
| A socket timeout | A table's digest can take hours with no byte sent. |
| Time each call to the driver | A large result on a slow link looks the same as a lost one. |
| Watch the test server's connections too | A further login there can fail a `DROP DATABASE`, and a replay has a watchdog. |

**Cost.** One short login every 30 s for each long query, such as a guard's. A server process that is paused for over 25 s is taken for lost.

**Tests.** `capture/lost-link-hangs-a-start` and `lost-link-hangs-a-dump`.

**A bug that this fix brought.** An independent model-run test of it put a wrapper script in the place of `pg_dump`, with a distant server. The script used no processor time, and the session nearly always waited for its client,
so each try was ended as lost. The time of child processes now counts, and so does a session whose state has just changed. `capture/wrapped-dump-is-taken-for-lost` shows it.
