# A change to an upgraded clone's rights or rules went unnoticed

**Found by** a model-made review of the fix for other changes after `pg_upgrade`.

**How it showed.** Someone revoked a right in an adopted clone after `pg_upgrade`. Replays took that for production's state.

**Cause.** The clone's kept outline had no rights or owners, and only the names of rules and policies.

**Fix.** `adopt` keeps them too, in a form that an upgrade leaves alone: without `MAINTAIN`, and without the owner of `public`. A clone that an earlier release adopted has none.

**Test.** `clones/adopted-clones-rights-change-after-an-upgrade`.

**Search mappings.** An independent model-run test of clones found that `adopt` missed an edited text search mapping, which has no OID and so was not in the outline. It now holds those against the capture's fingerprint. The test is `clones/clone-with-an-edited-search-mapping`.
