# Routines count as called by their names, so one overload's chance puts the other's calls in doubt.
# Neither a change to the other nor a new overload that fits better may pass, even if the statement is accepted. Promises V2, P7.
. "$CASES_LIB"
fee() { echo "CREATE OR REPLACE FUNCTION fee(kg $1) RETURNS int LANGUAGE sql AS 'SELECT $2'"; }
servers; setup -c "$(fee bigint 1)" -c "$(fee text '(random() * 1e9)::int')"
capture -c 'SELECT fee(2)'
change -c "$(fee bigint 2)"; expect 'regressions|inconclusive'; cat "$(jq -r '.undecidable_list // "/dev/null"' "$W/run.json")" >"$W/accepted"
change -c "$(fee bigint 2)"; expect 'regressions|inconclusive' --accept "$W/accepted"
change -c "$(fee int 2)"; expect 'regressions|inconclusive' --accept "$W/accepted"
