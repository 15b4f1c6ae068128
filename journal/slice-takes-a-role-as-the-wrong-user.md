# A slice took a role as the wrong user

**Found by** following up a lead from a model-run reading of the code.

**How it showed.** A session became `north`, then `south`, took a role of `south`'s, and became `south` again. A later stretch ended at once, with "permission denied to set role".

**Cause.** `SessionChange.History` let equal changes of the user supersede each other across a `SET ROLE`, which was then repeated as `north`.

**Fix.** A change of the session user, which `DISCARD ALL` is too, stays for as long as a change of role that was made under it.

**Test.** `slices/slice-takes-a-role-as-the-wrong-user`.
