# `XMLSERIALIZE` refused an upgraded clone

**Found by** an independent model-run test of the fixes to clones.

**How it showed.** After `pg_upgrade` from 15 to 18, `adopt` said that an untouched view had changed.

**Cause.** The new comparison of definitions after an upgrade reads their printed text. From 16 on, the server adds `NO INDENT` to it.

**Fix.** Those words count as layout. Any other change in how a version prints still refuses the clone, and names the object.

**Test.** `clones/upgraded-clone-with-xmlserialize-is-refused`.
