# An adopted clone keeps a withdrawn trust

Found by an independent model-run test of physical clones.

**How it shows.** After one `adopt --trust`, later commands without it still ran that code.

**Cause.** Only the first `adopt` cut code off.

**Fix.** `Remotes.cutInClone` may be repeated. Each `adopt` runs it on the clone, and each restore on its copy. That replaces the special case for `--trust logins`.

**Cost.** `restore` and `replay` need the `--trust` too, as they do for a copied base.

**Tests.** `clones/adopted-clone-keeps-a-withdrawn-trust`.
