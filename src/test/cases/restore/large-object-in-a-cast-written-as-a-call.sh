# Right: a query that only makes a large object gives it production's OID (postgres-restore.md), also if its cast is written as a call.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
capture -c "SELECT $(when 'int8(lo_create(0))' 'lo_create(0)::int8')"
passes
