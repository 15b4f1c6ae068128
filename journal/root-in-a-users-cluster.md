# Root's files stopped a service user's nodes

**Found by** an independent model-run test of the operator's tools. After root ran `up` or `certs` on the service user's cluster folder, that user's nodes no longer started.

**Cause.** Reprise makes each file for its owner alone, and replaces a file with a new one.

**Fix.** `up`, `certs` and `node` exit 2 for root if `secrets.toml`, or else the folder, is another user's. The file comes first so that a cluster which root has always run in someone else's folder goes on working.
Handing the files over was not tried: the nodes that root starts go on making more.

**Cost.** Root cannot begin a cluster directly in another user's folder. A new folder inside it will do.

**Test.** `operations/root-spoils-a-users-cluster`.
