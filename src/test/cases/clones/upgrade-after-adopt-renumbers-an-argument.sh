# A routine takes a type of information_schema. Its clone is adopted, and then upgraded. CONTROL=1 upgrades it first. Right: `consistent`.
# An upgrade gives those types other OIDs.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c "CREATE FUNCTION quoted(information_schema.sql_identifier) RETURNS text LANGUAGE sql AS 'SELECT quote_ident(\$1)'"
backup; start_without_copy
q "$GW" -c "SELECT quoted('a b')" >/dev/null
stop
recover lsn "$(recover_to lsn)"
if [ -n "${CONTROL:-}" ]; then upgrade; adopt; else adopt; upgrade; fi
expect consistent
