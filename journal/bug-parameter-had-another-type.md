# A parameter had another type than its key

**Found by** an independent model-run test of the ordering. With asyncpg, the text `42` in binary form was read as the integer 13362.

**Cause.** A parameter with no declared type has that of its first use. That was allowed for only with text keys.

**Fix.** `ParameterUses` counts the uses. An undeclared value is a key only if all agree on its family, or its form means the same in any type. A repeated text parameter whose uses agree is now narrow too.

**Tests.** `ordering/text-parameter-is-read-as-an-integer`.
