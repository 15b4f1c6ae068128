# A replay ran on the wrong server

Found by independent model-run tests of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After production moved to the former test server, an old capture was replayed there. | Production was asked who it is only if the test server resembled the captured one. | It is always asked, and both hosts' names are resolved. | `replay/replay-runs-on-the-new-production` |
| After `up --test COPY`, requests went to the former server, and a changed copy was `consistent`. | `up` took a silent gateway for a current one, and a run named only a database. | A change of URL stops silent gateways too. A run marks its database, and each gateway looks for the mark before its first session. | `replay/replay-runs-on-the-former-test-server` |
| A renamed restore made every later one fail. | A time was parsed out of its name. | A renamed database is the user's. | `restore/renamed-test-database-breaks-restore` |

The mark is not the server's identity, which changes with a restart. The first check used a blocking connection, which would not have waited for a server that is away.

Cost: a login to production for each restore and replay, or 5 s if it is silent. A replay still needs no production.

## The wrong database

Found by another such test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the newest restore kept for good, `--no-restore` ran on an older one, without the change. | The newest that still had its comment counted. | A restore marks the one that it replaces. | `restore/kept-restore-is-not-the-one-replayed` |
| `clean` dropped the test database. | The control's URL led to the test server, and all of the control's are dropped. | It spares that database by name. | `restore/clean-drops-the-current-test-database` |
| Some slices ran on the former version. | Further test servers were never compared with the first. | One with another version or other settings is refused. | `slices/slices-run-on-the-former-test-server` |
| An unfit control kept every restore. | A restore was marked as one replay's only after the refusals. | It is marked first. | `restore/unfit-control-keeps-every-restore` |
