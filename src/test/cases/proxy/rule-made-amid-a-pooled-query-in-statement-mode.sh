# Behind a pooler that forbids blocks, on PostgreSQL 18, a bypassing session makes a rule that returns rows while a query waits.
# Right: its later write gets those rows, and the query stays one transaction.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 mode=statement; export PATH=$P18:$PATH
. "${CASES_LIB%/*}/_pooled-rule.sh"
later_writes
