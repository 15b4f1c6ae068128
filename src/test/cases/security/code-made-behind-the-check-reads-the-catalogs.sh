# A plain user, who may read every table, makes statistics between a stop's check of the catalog and its query. Production's URL has only pg_read_all_data.
# Right: the function in them never has the URL's rights, with which it could read pg_authid.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
setup -c 'CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data'
raced_reads keeper
start
race "${STATISTICS[@]}" capture stop c
