# An upgraded clone quotes other names

Found by an independent model-run test of physical clones.

**How it shows.** `adopt` refused a clone with a table whose name the new version has made a keyword.

**Cause.** Names were compared as each version quotes them. The search for the clone's last commit and the last digests had the same mistake.

**Fix.** `History.spelt` gives production's spelling to all three.

**Tests.** `clones/upgraded-clone-with-a-new-keyword-is-refused`.
