# A change to an adopted clone went unnoticed after `pg_upgrade`

**Found by** reading the code, as a known issue.

**How it showed.** A default was changed in the adopted clone itself, after its upgrade. A replay took it for production's, and was `consistent`.

**Cause.** The saved hash is of catalog rows' versions, which `pg_upgrade` replaces. "Cannot tell" then counted as unchanged.

**Fix.** `adopt` also keeps the clone's outline and catalog. After an upgrade they are compared just as production's are with a clone that was upgraded before `adopt`.

**Left.** That comparison misses rights and rules, as the guide says. A clone that an earlier release adopted has neither.

**Test.** `clones/adopted-clone-is-changed-after-an-upgrade`.
