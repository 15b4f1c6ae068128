# A caught serialization failure is a regression

Found by an independent model-run test of recording and replay.

**How it shows.** Under `SERIALIZABLE`, a function catches its own serialization failure and returns another value. The replay runs under `REPEATABLE READ`, where nothing fails, and reports a regression on an unchanged server.

**Cause.** `Action.isSerializationHazard` covers only a 40001 that reached the client. Code that may have caught one is in no doubt.

**Fix.** `SerializationFailures` doubts a SERIALIZABLE statement whose code has a handler for that error or for `OTHERS`, if another such transaction was open beside its own. A real change in such a statement is then undecidable.

**Test.** `src/test/cases/judging/caught-serialization-failure-is-a-regression.sh`.
