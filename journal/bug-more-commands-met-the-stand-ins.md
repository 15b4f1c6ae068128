# More commands met the stand-ins

**Found by** a model-made review of the stand-ins, as four leads. Each repeated as a script.

| Command | How it showed | Fix |
|---|---|---|
| `INHERITS` from two parents with one volatile default | "Conflicting default values", since each stand-in names its table. | The parents get the first one's default while the command runs. |
| `ALTER TYPE` of a `time` column with the default `clock_timestamp()` | The stand-in's cast to the old type could not be cast to the new one. | Such a cast is marked by its argument's name, and lifted while the command runs. |
| `ATTACH` and `DETACH` from version 17 on | A detached table kept its parent's identity. One with its own could be attached, which hid that version's refusal. | The table's defaults are fitted, and its own identities are real while it is attached. |
| `MERGE`, or a write to a view, in code that catches an `ALWAYS` identity's refusal | The stand-in took the value, which was a false mismatch. | Such code is in doubt, as a plain insert was already. |

**Option that lost.** Making the parent's identity real around `ATTACH` would lock all of its partitions, which production's command does not.

**Cost.** Two more calls around each of the first three commands.

**Tests.** The scripts `stand-ins-of-two-parents`, `stand-ins-of-a-retyped-column`, `stand-ins-of-attached-partitions`, `stand-ins-hide-a-refused-partition` and `stand-ins-refuse-a-key`.
