# A server that stood still held a replay for good

**Found by** an independent model-run test of replays under faults.

**How it showed.** The control's processes were paused while a replay restored on it. The verdict was known, and never printed. A paused test server held a restore in the same way.

**Cause.** Only a capture's connections had a `LinkWatch`. The others had keepalives, which a paused server's kernel still answers, and `pg_restore` had nothing.

**Fix.** `Standstill` watches the server while a command restores, prepares or compares on it. After two minutes with no answer to a new connection, it cuts all of the process's connections and programs to that server until the work has failed.

| Not taken | Why |
|---|---|
| A watch for each connection | Each step of the clean-up would wait two minutes of its own. |
| Fail the command, and leave the work's thread behind | It could wake beside a later attempt of the same command. |

**Left.** From reading: the loaders of slices, which run on other nodes, have no such watch.

**Cost.** Work that takes over 10 s opens a short connection twice a minute.

**Tests.** `restore/frozen-server-holds-a-restore` and `judging/frozen-control-holds-a-verdict`. A relay stands still in the server's place. Each idles for over two minutes.
