# The database has a publication of all tables, which in a restore takes in Reprise's own.
# Right: `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY)' -c "CREATE PUBLICATION cdc FOR $(when 'ALL TABLES' 'TABLE parcel')" 2>/dev/null
capture -c 'TABLE parcel'
expect consistent
