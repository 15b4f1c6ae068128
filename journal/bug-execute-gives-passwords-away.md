# The arguments of an `EXECUTE` gave passwords away

**Found by** an independent model-run test of passwords and rights.

**How it showed.** After `PREPARE p AS SELECT run(format('ALTER ROLE clerk PASSWORD %L', $1))`, the argument of `EXECUTE p('secret')` was in the capture.
So was a password that was bound with its quotes.

**Cause.** A gateway guessed at dynamic SQL from one statement at a time, and here the command and the value are in two. It also took the quotes off bound values,
as off literals.

**Fix.** `Secrets` keeps each `PREPARE`'s text, and judges it with the arguments of each `EXECUTE`. Only literals lose their quotes.
An earlier try masked ordinary `EXECUTE`s too.

**Wrong guess.** Marking routines that are made during the capture and set a password proved needless, since the stop blanks their arguments.

**Test.** `security/execute-gives-passwords-away`. Two older cases of this kind never looked at their last request, since sessions' beginnings have numbers too. Now they do.
