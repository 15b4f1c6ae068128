# Behind a pooler, a bypassing session makes a rule that returns rows while a query waits. Right: its later write gets those rows, and the query stays one transaction.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooled-rule.sh"
later_writes
