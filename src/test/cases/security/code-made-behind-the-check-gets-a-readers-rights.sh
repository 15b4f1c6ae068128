# A plain user makes statistics between a check of the catalog and a query. Production's URL may read everything, but not act as that user.
# Right: the function in them never has the URL's rights. It runs as a role that may read no rows.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
setup -c 'CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data, pg_monitor'
raced_reads keeper
setup -c 'GRANT USAGE ON SCHEMA lib TO PUBLIC'
runner=pg_stat_scan_tables
for table in shop.u pg_authid; do ! q "$DIRECT" -c "SET ROLE $runner; TABLE $table" >/dev/null 2>&1 || fail "$runner may read $table"; done
race "${STATISTICS[@]}" capture start c
race "${STATISTICS[@]}" capture stop c
