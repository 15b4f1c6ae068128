# A plain replay passes over a change

Found by a model-run review of the defaults.

**How it shows.** After `restore` and a change by hand, `replay` without `--no-restore` began from a new copy and said `consistent`.

**Cause.** Nothing looked at the test database that the replay replaced.

**Fix.** A restore keeps a hash of its definitions, rights and settings. A replay that restores is refused if the test database is of that capture, has another hash, and has had no replay. The message names both ways on.

**Cost.** Each restore reads the catalog once more.

**A second find.** An independent model-run test passed a row edit and `ALTER INDEX … SET` by the refusal. The hash now covers indexes' options and sequences' positions, and the rows are compared with the base's digests.
That scans the test database once, only if it was restored by hand and never replayed. The statistics' counters would be cheaper, but they lag and can be reset.

**Tests.** `restore/plain-replay-passes-over-a-change`.
