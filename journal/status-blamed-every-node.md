# `status` called every node unresponsive

**Found by** CI, in `MixedBuildsIT`, on a machine with a load of over 200.

**How it showed.** All thirteen nodes had "no answer in time", although they had just answered other commands.

**Cause.** This is inferred. A node gets 2 s, and that time includes the command's own first connections, for which it loads its network code.

**Fix.** If no node answers, `status` asks once more.

**Cost.** 2 s more when every node is silent.

**Test.** `MixedBuildsIT` showed it once. Nothing makes it fail at will.
