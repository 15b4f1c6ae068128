# The database has a publication of all tables, which in a restore takes in Reprise's own. A client makes an heir of tables with generated defaults.
# CONTROL=1 publishes one table. Right: `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE a (t uuid DEFAULT gen_random_uuid()); CREATE TABLE b (t uuid DEFAULT gen_random_uuid())' \
  -c "CREATE PUBLICATION cdc FOR $(when 'ALL TABLES' 'TABLE a')" 2>/dev/null
capture -c 'CREATE TABLE c () INHERITS (a, b)' -c 'TABLE c'
expect consistent
