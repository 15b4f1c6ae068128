# Two open bugs: a large commit, and `down` on the first releases

**One large commit kills store nodes.** An independent model-run test of the store's core found it. On heaps of 512 MiB, a `COPY` of 120 MB kills voters at its commit, and one of 70 MB kills a node at some restarts.
A commit is one log entry of up to 240 MiB, and each of the sequencer's five feeds encodes its own copy. Refusing commits above a share of the heap would break loads that work today, so the feeds should share one copy. That is not done.
`store/one-large-commit-kills-the-store` shows it.

**`down` refuses idle nodes of f1a6460 and bcbfb27.** An independent model-run test of the operator's tools found it. Those gateways have no call that says whether they record, and taking that for "no" could cost a capture.
`operations/down-refuses-the-first-releases-idle-nodes` shows it.
