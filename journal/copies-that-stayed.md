# Copies of production stayed on test servers

**Cause.** `up --test` forgot the old server, so `clean` never went there. And a restore dropped only the databases of its own seat, so those of a killed sliced run stayed.

| Way, for an old server | Result |
|---|---|
| Drop its copies during `up` | It would lose an adopted clone and a template that the user may come back to, and fails if that server is down. |
| Remember only its address | `clean` could not log in where there is a password. |
| **Remember the whole URL, in a private file** | Chosen. Each restore notes its server, so an edit of `cluster.toml` is covered. A first version noted servers at each `up`, and `clean` then failed for one that had never held a copy. |

**Fix.** `clean` empties each former server, and then forgets it. It names one that does not answer. A restore outside the seats drops what seats have left on its server.

**Left open.** A sliced run with fewer seats leaves the higher ones until the next whole restore or `clean`. Servers that a cluster had left before this release are not known.

**Tests.** `security/copies-stay-on-the-old-test-server`, `slices/killed-sliced-run-leaves-its-copies`.
