# Behind a pooler, a bypassing session makes a rule that returns rows while a REPEATABLE READ query waits. Right: its later write gets those rows.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooled-rule.sh"
answers_as_the_pooler 'BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_advisory_xact_lock(1); INSERT INTO parcel VALUES (7); COMMIT'
