# A statement with an accent in its name lost its parameters' types

**Found by** an independent model-run test of the gateway. After a migration, its first run was a mismatch on an unchanged server. An earlier fix had made that a doubt.

**Cause.** The gateway had only statements with ASCII names described, since it spelt the name anew.

**Fix.** Its Describe copies the name's bytes from the Parse.

**Cost.** None.

**Test.** `proxy/accented-statement-name-is-a-regression`.
