# A resumed run left some of a lost attempt's rows uncompared

**Found by** a model-made review of the known limits.

**How it showed.** A lost database may have commits from behind the cut, so the rows that later requests write prove nothing either way. On a server that looked like production's, the run went on from the cut and was `consistent`, with a note. Other hardware or libraries could have made those rows wrong.

**Cause.** "Reprise sees no change" counted as "there is none".

**Fix.** The lost attempt's requests run again whenever its rows cannot be compared, as they already did on a changed server.

**Options that lost.** `inconclusive` would cost a whole new replay, and not just the lost attempt's part. Holding a row against any of production's later versions passes a counter that is one too high.

**Cost.** A busy replay that loses a connection mostly goes back to where that attempt began, on an unchanged server too.

**Test.** `ResumingIT.rowsThatCannotBeComparedAreWrittenAgain`.
