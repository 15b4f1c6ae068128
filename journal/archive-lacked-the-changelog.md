# The release archive lacked the changelog

**Found by** an independent model-run test of the operator's tools. The README and the upgrade steps link `CHANGELOG.md`, which was not in the archive.

**Cause and fix.** `archive.xml` did not list it, nor `journal/`, which they link too. It now lists both.

**Test.** `DemoIT.theArchiveHasAllThatItsReadmeLinks`.
