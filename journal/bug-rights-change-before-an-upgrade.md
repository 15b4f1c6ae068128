# A change to a clone's rights went unnoticed if pg_upgrade came before adopt

**Found by** reading, as what [an earlier fix](bug-upgraded-clones-rights.md) left.

**How it showed.** Someone revoked a right in a clone, which was upgraded and then adopted.

**Cause.** Only the catalog's row versions showed such a change, and an upgrade writes them all anew.

**Fix.** A start with `--no-copy` keeps a hash of each object's owner, rights and rules, in the form that `adopt` already kept for later upgrades.

**Failed fix.** It first named a routine by its arguments' OIDs. An independent model-run test found that those of `information_schema`'s types change in an upgrade, which refused an untouched clone.
The form that `adopt` keeps still has them, so such a routine refuses the replays of a clone that is upgraded after `adopt`.

**Tests.** `clones/rights-change-before-an-upgrade`, and the marked `clones/upgrade-after-adopt-renumbers-an-argument`.
